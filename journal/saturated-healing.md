# Healing a partition on saturated relays

## Problem

[Twenty relays on one core](bugs/partition-collapses-loaded-fleet.md), at 60% to 70% of it, did not recover from a partition of 20 s. The side
with 8 relays has the log's quorum and excludes the other 12. Until the log includes those again, 8 relays with 5% of a core each act for all feeds.

Each row is **one run** of the case's load on a busy machine, and has the changes above it. So only large differences mean anything.

| Change | Real devices converge after |
| --- | --- |
| 5e1c89f8, and [watches](receipt-watches.md) | Over 80 s |
| Idle time and the copies' guarantee follow the share of a core | Not measured to the end. Commits fell from 13,000 to 4,500 a second, and the loops stayed saturated |
| No copy for a device that waits at a complete home; background channels reopen by idle time; catch-ups have their own budget | Not measured to the end. The homes had caught up 14 s after healing, and were included after 43 s |
| Waiting reads are rechecked in slices; nor at an excluded home | 51 s |
| Relay links get small reads and four times the budget | 32 s |

With two cores, the fourth row and [the election's backoff](election-backoff.md) converged after 12.6 s. 5e1c89f8 took 26 and 51 s.
The case itself, with all rows and that backoff, reported 28 and 24 s at about 77% of one core, and 10 and 9 s at about 40% of two.
In three of these five runs, emulated devices ended with missing deliveries. In the one that was examined, those were 16 subscriptions in the background. That is not traced.

## Wrong guesses

- **That the copies were the load.** They were a fifth of it. No function had a twentieth of the profile: votes, rechecks of waiting reads,
  reconciliations and writes to devices shared the rest.
- **That catch-ups were the bottleneck.** They shared a budget that the copies overdraw. With their own, the homes still waited for a leader.
- **That the backoff of elections would give that leader.** The 8 included relays had up to 70,000 unread frames in their sockets. An urgent
  message passes only the sender's queue, so the log's messages were seconds late. One read of 64 KiB outlasted the budget of all links.

## Budgets of the event loop

| Option | Result |
| --- | --- |
| Ten times the budget for relay links, with full reads | Iterations of 0.8 s. Every relay called itself slow, links were lost, and all homes were included only after 45 s |
| All budgets and the links' reads shrink with the share of a core | Iterations of 0.15 s, but no lasting leader, and no full inclusion after 70 s |
| The links' reads shrink, and their budget grows | Kept. A lasting leader, and iterations of 0.5 s. Two stalls then keep a home excluded for 15 s |

## What is left

The target of 10 s needs the inclusion within about 5 s. The returning homes' announcements and reports wait behind their own requests for
votes, at relays that are past their capacity. Not tried:

- A connection of its own for the fleet log. Announcements must stay in order with `Synced`.
- Requests for votes that are outstanding at most once. They are repeated after 1 s without an answer.
- Pacing the first window of a copy that a save awaits. Those were 5,000 to 30,000 commits a second during the partition.
