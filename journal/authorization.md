# Judging a post in constant time

**Problem.** A post is valid or not by its causal past. Walking that past costs O(history) a post, and the budget is a
tenth of a batched signature check: about 1 µs. Rule R3 stored pair by pair is quadratic, and R2 is recursive.

Unless marked, figures are medians of three alternating runs on an otherwise idle 32-core AMD EPYC VM, with ranges.
The same commit differed by up to 2x between two such sessions, so compare only within a table.

## Design

- Control posts have dense indexes. A post's **history** is the set of those in its past: a handle into a radix tree
  with 512-bit leaves and shared nodes. A post with one parent copies the handle. A merge unites all parents in one pass,
  and skips the subtrees that they share.
- Each grant caches the set of revocations that cancel it. The set is brought up to date **when the grant is next
  used**, from its proof's set and the revocations that name its subject. Unused grants cost nothing, and 5,000 app keys
  under 5,000 revocations share one set.
- One clause of R2 would make that recursive: a grant is spared if its past cancels the revoker's role. That clause alone
  is recorded eagerly, by (revoker's grant, grant post).
- A feed judges linked identity posts only once a member's key has signed a post that needs them. A stranger can
  therefore add only held posts, which can be discarded.
- The label needs "is this content post in that revocation's past", which histories do not answer. Each post records, on
  first need, the first revocation that saw it; that decides every case among honest revocations. Other cases use a
  cached, resumable traversal.
- The newest page comes from a heap over the heads, so it needs no sorted index. Relays never build that index.

Rejected without building: flat bitmaps (1.5 kB for each distinct state at 12,000 control posts); a prefix plus
exceptions (one abandoned branch leaves a permanent hole); vector clocks (the attacker chooses the number of chains).

## What we tried

`tangle-lab bench backlog` and `bench reopen`, a million posts with 8 parents each. The first session:

| | `61e0771`: exact interning, one 64-byte entry | `4fd046a` |
| --- | --- | --- |
| Open | 1.17 s (1.15–1.54) | 1.00 s (0.84–1.06) |
| Authorization of 40,000 posts | 21 ms (18–54) | 20 ms (12–27) |
| Cost at ten times the history | 3.1x (2.1–3.6) | 2.3x (1.0–3.2) |
| The same, every post joining 8 branches | 5.9x (5.9–6.1) | 3.6x (3.4–3.9) |

`4fd046a` has four changes that we did not time separately: a 64 KiB cache of recent nodes replaces exact interning
(6% more memory), IDs are apart from the fields that children read, restored IDs enter the hash index in groups, and
stored proofs are resolved once. We had expected the set operations to dominate. The profile showed cache misses in hash
tables, and the ratio came from `realloc` copying the log's arrays inside the timed run. The second session:

| | `4fd046a` | `00fba8b`: segmented arrays, branch-free union |
| --- | --- | --- |
| Open, 1 parent | 0.34 s (0.34–0.41) | 0.35 s (0.35–0.39) |
| Open, 8 parents | 0.83 s (0.77–0.86) | 1.00 s (0.95–1.03) |
| Cost at ten times the history | 1.28x (1.22–1.30) | 1.20x (1.11–1.25) |
| Slowest of 1,000 grants and revocations | 7.9 ms (7.4–8.5) | 3.0 ms (2.8–3.2) |

Opening with one parent uses the segmented log and almost no unions, and did not change. So the loss lies in the sets:
the branch-free union, or its segmented node array. We kept the segmented log and restored the earlier sets. That
combination has not been timed on an idle machine.

The ratio flatters us slightly: the hash index doubles during the 1x backlog and not during the 10x one. The slowest
grant is the first after the graph is copied, which reallocates the control arrays; p99 is 0.01 ms.

**Joining still grows with history.** Ten times the history has ten times the control posts on each branch, so each union
has more differing leaves. It costs 12% of verification at 1x and about 45% at 10x.

## Adversarial histories

`tangle-lab bench adversarial` at `4fd046a`, with 5,000 concurrent grants and 5,000 revocations, on a 128 KiB stack:

| Case | CPU µs a post | Slowest 256 posts |
| --- | --- | --- |
| Key chain; delegation chain | 0.8; 2.6 | 2 ms |
| App keys and revocations of their issuer | 6 | 5 ms |
| Grants against revocations, backdated ones or key notices, every grant used | 51–58 | 43 ms |
| 1,000 grants and 1,000 revocations of 1,024 subjects each | 275 | 85 ms |
| Merges of 256 among 20,000 control posts | 15, and 3.7 kB a post | 31 ms |
| One post links an identity log of 100,000 posts | 4 | 238 ms |

The wide case first took 6,300 µs a post (one run, busy machine), because it visited each (subject, revocation) pair. It
now visits each control post at most once.

These costs are not constant: the first use of a grant is linear in the revocations of its subject, and a union is linear
in the control posts in which the parents differ. One missing parent could also release 180,000 such posts at once. So an
insertion counts its steps, and the store pauses a tangle after 500,000 and serves the others. Two things are not
divided: appending one long identity log, and rejecting or trimming held posts. The held limit bounds both.

Judging such a log is divided since b653fd5. That took its slowest step from 327 ms (311-381) to 65 ms (59-74), side by
side on a busy machine and without the store's encoding. Dividing the append too would let a crash leave identity posts in
a log that no valid post links, which changes its checkpoint.

## Beside p2panda-auth 0.7.1

CPU time among 2,000 members, without signatures; `benchmarks/peers/run`. The peer's figures are medians of nine
operations in one run on a busy machine.

| | Addition | Removal | Concurrent removal |
| --- | --- | --- | --- |
| p2panda-auth, group created with all members | 0.39 ms | 0.38 ms | 1.1 ms |
| p2panda-auth, after 2,000 single additions | 30 ms | 20 ms | 1,467 ms |
| tangle, after 2,000 grants and revocations on 2,000 branches | 0.003 ms | | 0.004 ms |

We had assumed that its cost follows the number of members. It follows the number of earlier operations.

## Do the tests notice a missing rule?

We removed one rule at a time from `authorization/cancellation.rs` and ran the seeded property tests. The recovery
property failed each time:

| Removed | R1 | R2 | R2's exception for a revoked role; key | R3 for keys; roles | R4 |
| --- | --- | --- | --- | --- | --- |
| First failing seed | 0 | 0 | 10; 2 | 0; 1 | 1 |

Arrival-order independence holds for any static rule, so that test does not detect most of these. Replay agrees with the
rules' executable model on 23 named scenarios, 1,000 generated ones of 300 posts and 6 of 3,000, in order and shuffled.
The model has no chain limit. We count 64 grants below the root, and reject the 65th.
