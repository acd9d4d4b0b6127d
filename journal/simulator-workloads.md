# Simulator workloads

## Problem

Release 0.1.1 (8faa72f) passed 304,000 seeds, and still lost posts after a read error, readmitted removed members through
old invites, brought deleted text back, and followed one relay's wrong clock. The simulator had no such actions, or no
check that could notice them. Its one exception to convergence had also grown wide enough to hide a real bug.

## Design

- **A seed draws a few workloads**, each a table of actions, faults and checks. One list of all actions would have given
  each new action about one turn in a seed of 50, and most of these faults need three or four in order. We did not build that list.
- **The reference model keeps a bit for each ancestor.** A set of IDs for each post would take 150 MB at 3,000 posts. A
  seed with such a history now costs 1.4 CPU-seconds.
- **Some faults also occur alone**, after convergence. A round heals everything before it checks liveness, so it could
  never show that one stalled disk stops saving.
- **The checker's own reads are exempt from injected read errors.** Otherwise they would use up the faults.

## What finds what on 0.1.1

Commit b274411 has the workloads on the released product code, with only `EIO` added to
the memory disk. The command is `tangle-lab simulate --seed 0 --count 200 --workloads NAMES`. Without workloads, all 200 pass.

| Workloads | Failed | First seed | Fault |
| --- | ---: | ---: | --- |
| `read-errors` | 111 | 9 | A device deletes shown posts after `EIO` |
| | | 0 | A relay does |
| | | 21 | `unsaved_count` is too low after a start with failing reads |
| `device-damage,events` | 145 | 1 | One byte: "the store has no identity" |
| | | 29 | The descendants of a damaged post are lost |
| | | 5 | Events repeat after damage |
| `unfollowing` | 3 | 12 | A saved post of an unfollowed feed is not uploaded again |
| `identity-flood` | 22 of 25 | 0 | `Hello` exceeds a frame |
| `quotas` | 16 | 4 | A refused post holds up a removal |
| `names` | 25 | 0 | A name that causality or a revocation rules out is shown |
| `changes` | 33 | 39, 3, 42 | A revocation undoes a deletion, a hiding, an edit |
| `invites` | 43 | 0 | An invite that predates a removal admits the person again |
| | | 4 | A request stays pending while an admin's device runs |
| `clock-steps` | 81 | 9 | One wrong clock elsewhere changes a device's timestamps |
| `two-homes,slow-relays` | 33 | 0 | `is_current` lacks a post that two homes had |
| `stalled-disks` | 138 | 0 | With one stalled relay, posts are unsaved after 5 s |
| `absent-relays` | 9 of 25 | 0 | Feeds are never current after two disks were replaced |

Seed 589 without workloads shows a call that signs a feed's root and then fails. `narrow-links` finds nothing on 0.1.1,
although real devices looped at 50 kbit/s: virtual heartbeats are computed, so they do not queue behind data.

The eight new scenarios of `chaos` (seed 1, the checker of 4c27ca5 with the released `tangle` binary) all fail:

| Scenario | Check |
| --- | --- |
| `read-errors` | `shown_posts_stay`: 1,210 unsaved posts are gone |
| `damage` | `convergence`: 100 accepted posts are missing |
| `unfollow` | `saved_posts_survive` |
| `app-flood` | `own_posts_get_saved`, `convergence` |
| `quota` | `removals_pass_quotas` |
| `raced-deletion` | `deleted_text` |
| `shared-invites` | `joins_are_answered` |
| `slow-relay` | `current_is_complete` |

## The exception to convergence

Relays may refuse a key that can no longer write once its grace period has ended. After any jump of a relay's clock, the
check excused every unsaved post of a revoked key or an unfollowed feed. Since b50e1a8 it also excused all extra posts of a
public feed's non-member that had one post of a revoked author. That hid the bug of seed 616730: a second removal reused the
ended period of the first.

`grace_periods.rs` now records which periods can have begun: a connected device had a post that a revocation cancels and
has not seen. Only those end when weeks pass, and only their posts and the descendants are excused. One wrong clock ends
none. With the fix for 616730 taken out again, 7 of the first 500 seeds of `removed-writers` fail, the first being 3.
With the fix, 5 of seeds 1,000 to 8,999 still fail on 0.1.1, the first being 2740.

We traced such failures to two causes, both fixed in 540e74c or before. A home refused a whole upload for one post with an ended period. And a home
that committed a new grant together with the next removal never started a new period.

## Faults in the fixes

The workloads ran while the store, the graphs and replication were being replaced. They found these, among others:

| Fault | Seed and commit |
| --- | --- |
| A wiped home and a partitioned one were current without the third | 21205 at 690614d |
| Torn padding was taken for a later commit, so a power loss looked like damage | 443 of `names` at 3f9d9c0 |
| A time report that waited through a suspend set a right clock back by 55 days | 243 of `clock-steps,names,removed-writers` at 3f9d9c0 |
| A full ingest queue closed its channel, so 4,000 posts missed the 10 s | 375 at fb8f310 |
| After a read error during ingest, later copies were acknowledged without a commit, and another relay dropped its copy | 170 at 94d6662 |
| A held post answered 404 while its release waited for a full disk | The `full-disk` scenario at bd1196f |
| A feed that was left, deleted and downloaded again showed another edit's text | 60849 at 3d8d1a2 |

Some of these seeds ran with simulator changes that were committed later, so they may not repeat on exactly that commit.

## Faults in the checks

| Failure | Cause | Change |
| --- | --- | --- |
| A home lagged 10 s after a narrow link had healed | Packets kept the delivery time that they got when sent. | Healing limits it to 2 s. |
| "Signed posts and then failed" without a signature | The call took up an own post that had just come from a peer. | The node is flushed before the count. |
| A new home never got a tangle | The restart of all relays killed the only one that had the new roster. | It is announced again. |
| A revoked key's name was expected to be ignored | The revocation had been lost with its device. | Only revocations that the device has count. |
| A volume that returned was current without a post | Real relays detect that by a run file, which the simulator lacked. No protocol can. | Simulated relays have the file. |
| Never current with an absent relay | It had stopped under 1.5 s before another home's torn commit, so the two might have saved a post. | The others get 10 s to notice. |
| No verdict, or `held`, during failing reads | The store had refused the submission. | If the store counted such a refusal, the post is submitted again after healing and must get its verdict. |
| "Saved, but one relay has it" | The checker could not read a relay whose index was being rebuilt. | It reads again, and counts that relay meanwhile. |
| `chaos` lost API calls | `tc` on a host's interface also slowed its clients. Limiting only relays would have hidden slow devices. | nftables limits forwarded packets. |

The 10 s for an absent relay avoid a real loss of liveness: if it stops just before another home's torn commit, the feed
does not become current while it is absent.

## The large runs

| Commit | Seeds | Failed |
| --- | --- | --- |
| 6e477e5, without `device-damage` | At least 96,600 from 4,000,000 | 91: 25 left feeds deleted too early, 22 joins, 16 narrow links, 9 calls that signed and then failed, 6 wrong `is_current`, 13 others |
| 6899d25 | At least 84,000 from 5,000,000 | 57, listed in [docs/development/simulation.md](../docs/development/simulation.md#results) |

In the two narrow-link failures that we traced, the post carried a thief's 1.2 MB of identity posts into its feed, at the
link's full speed. The run at 6899d25 gave the victim 300 s more for each feed. That exempted a fault of the product, so the
timeout is 60 s again. Other devices download the flood too, so a stolen key can probably delay a whole feed's slow devices
by minutes.

`chaos` passed at 16 to 24 devices, and failed 15 of 20 runs at 200. The late devices appeared with the bandwidth limits, and we
suspect that TCP keeps the low rate after healing. In seeds 409 and 420 a revoked key was welcomed as live during faults, probably
by a relay that lacked its identity log. Neither cause is confirmed.

Two later seeds miss a save's timeout behind other data. In 10028190 at 4971431, a post carries a flooded identity log into a feed through
a gateway whose commits take 362 ms, and the transfer progresses throughout. In 11109523, a device's direct peers share its link of
50 kbit/s. It leaves its gateway after 11 s without progress, and that connection's queue still drains 35 s later. The second is not traced further.
