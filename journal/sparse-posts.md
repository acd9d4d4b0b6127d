# Sparse posts and conversion in format 2

[The design](post-format-2.md) left four questions to the implementation. This page has their answers, and what they cost.

## Every grant is a pair

A writer is removed, while an offline admin promotes that writer. The owner then grants a newcomer, and its sparse grant does not cite the removal of a mere writer.
The removed writer now backdates a `revoke` of the newcomer under its promotion, and R2 cancels the grant. In format 1 the grant has the removal in its past, and is spared.

| Option | Result |
| --- | --- |
| Accept it, and list the member for restoring | Format 2 would be weaker than format 1 |
| A rule that spares the grant | The same posts arise when an honest admin removes the newcomer concurrently, and that removal must win |
| Cite every removal | Hundreds of identity logs in each page |
| **A dense grant, and then a sparse one** | The role rests on the dense one. The attack now only makes that member's posts dense |

`test_removed_writer_cannot_cancel_later_grant` passes with its first assertion. The price is the kept lists, which name both grants. The model's first pages, for seed 0:

| First page | One grant | A pair | Target |
| --- | --- | --- | --- |
| 2,000 members, 1 year, 50 posts | 0.24 MB | 0.31 MB, 0.5 s | 2 s |
| 10 years, 50 posts | 0.83 MB | 1.05 MB, 1.7 s | 2 s |
| A new device, 30 feeds, 20 posts | 2.9 MB | **3.3 MB, 5.2 s** | 5 s |

A kept entry counts half in the budgets, so that as many members fit as before.

## Cascades read a dense context

A cascade asks what the author of a grant or revocation held. A sparse past no longer tells.

| Option | Result |
| --- | --- |
| Dense revocations | Each one that a message cites brings the whole control history |
| Cascades read the kept lists | Those name only the subject's own posts, and the rules also ask about other admins' grants |
| **The body names a dense post of the same key** | The rules stay as they are. It is a reference, so no page needs it |

The key could have cited that past itself, so an attacker gains no choice. `sparse_equivalence.rs` applies the same random actions, with the same partial knowledge, to a feed of each
format. Rights, roles, labels and the reports of cascades were equal on 400 seeds. CI runs 40. A label for a revoked key waits for its notice, as in the model.

## Conversion

The model's successor is a separate tangle, so no stored post changes its verdict. The implementation differs from it in three points.

- **A `key_notice` names the successor.** A `merge` can be erased, and an app key can sign one. A notice is a control post that earlier releases store and ignore.
  The notice that revokes the converting key names the successor again if its device holds that, so no second post can be lost.
- **Each copy names its original, and there is no base.** A cascade against the converting key would otherwise remove every member.
- **A grant in the predecessor is copied by the key that signed it.** So earlier invites keep working without a confirmation. If another admin copied it, the revocation of a stolen key would miss the copy.

The feed's public ID becomes the successor's. Keeping the earlier one would have needed a translation in every post, event and ticket.

The simulator's first 52 seeds of the workload `conversion` found a step that signed twice, and so could read the disk after signing. No seed has found unequal roles.

Converting a feed of 2,003 members took 3.0 s, and a member showed the next post 1 s later: one run of a development build on loopback.

## Format 2 beside format 1

Format 2 was to be no slower than format 1. **That is missed for a backlog and for the wide frontier.** These are release builds on loopback, on 32 cores with a load of 50 to 100.
The formats alternated, so trust the ratios more than the times.

| Measurement | Format 1 | Format 2 |
| --- | --- | --- |
| A phone's 40,000 posts into 2,000 branches, until saved and shown | 1.9, 2.1, 0.7 s | 2.0, 2.7, 1.0 s |
| The same from 2,000 keys, until shown | 1.8, 1.3, 1.3 s | 2.1, 2.7, 1.5 s |
| The same with posts that join 8 branches in format 1 | 2.9, 2.4, 2.0 s | 2.2, 2.3, 1.6 s |
| Revoking a stolen laptop that has 5,000 posts | 58, 66, 51 ms | 89, 58, 41 ms |
| Its 5,000 later posts, until all members have them | 0.30, 0.35, 0.18 s | 0.36, 0.31, 0.33 s |
| 48 cases of a frontier of 2,000 branches and 200,000 posts: median ratio of round trips, and of summary bytes | 1 | 1.00, 1.01 |
| The same: all bytes, the event loop's CPU time, and all CPU time | 1 | 1.14, 1.79, 1.43 |

The commands are `bench backlog --only relays --format N`, `benchmarks/post-formats/measure_stolen_laptop.py`, and one run of `bench frontier --posts 200000 --filter many_branches --format N`.
The two generators sign the least parents that a sparse post can have, and only the phone and the laptop use the device's own policy.

A post of format 2 costs the event loop about 3 µs more. A profile shows the set digest and more lookups by ID, and no single cause. With 100,000 receipt requests open at once, the load generator's
upload of the history once timed out, probably at a home's limit of 16,384 for one client. It now asks only for the end of each chain. A device's own window is 8,192.
