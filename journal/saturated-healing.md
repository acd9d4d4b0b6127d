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

## The second attempt

[Requests for votes](delayed-reads.md) became outstanding at most once. Each row is again one run, with 50 s of load instead of 70, at 66% to 76% of one core on a busy machine.
Before it, runs with 45, 50 and 70 s of load took 25, 28 and 32 s.

| Change | All included after | Converged after |
| --- | --- | --- |
| Those votes; [the leader sends each view, and stalls delay no inclusion](bugs/every_relay_learns_a_view_one_delay_after_the_leader.md); smaller slices on a shared core | 19 s | 33 s |
| Whole reads from links instead of smaller batches | 29 s | 34 s |
| [Links count as such from the handshake](bugs/the_hello_of_a_relay_does_not_wait_behind_the_input_of_devices.md); repeated small reads; a pause of all background work and moves while an inclusion is imminent | 15 and 16 s | 36 and 32 s |
| Emulated devices end a refill with its channel | 43 s, and 31 s without the pause | 35 s, and 29 s without the pause |
| [The background's window follows its home](bugs/the_background_window_follows_the_homes_queue_and_not_the_networks_delay.md) | 12 s | 18 s |
| [Scans keep their rate](bugs/a_relay_with_long_iterations_sends_its_inventory_within_the_time_of_convergence.md); no pause, and no smaller slices. Kept | 25 and 22 s | 24 and 21 s |

The unchanged case then took 25 s. So the kept changes have removed one limit, and the gain in the case is within the noise.

More wrong guesses:

- **That the inclusion was the only limit.** With all relays included after 15 s, convergence still waited for the inventories, whose scans had 128 tangles a second.
- **That the 3 MB/s on the links after the healing were copies.** They were emulated devices that went on uploading whole feeds, which an empty substitute had asked for.
- **That smaller slices shorten the iterations.** They stayed at 0.5 s, since each reads what the windows have let in.

The missing deliveries of the first attempt fit [lost resets](bugs/a_device_in_the_background_that_is_shed_during_its_outage_converges.md).

## What is left

The devices now converge with the last inclusions, which wait for the links. Without the pause those take 14 to 16 s, and with it 3 to 5 s: the first links
start so much work that the later handshakes need over their 3 s, and begin again. Each view then takes 2 to 4 s to commit.

The pause was not kept. It helps only if the excluded relays have nothing to catch up, and a relay that keeps returning would stop all copies. It was not tried together with the
faster scans. Also not tried:

- An attempt that lasts while its handshake advances.
- Pacing the refills by devices, which saturate the included side during the partition with 3 MB/s.
- A connection of its own for the fleet log. Announcements must stay in order with `Synced`.
