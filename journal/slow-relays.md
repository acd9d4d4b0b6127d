# Keeping the tail flat when a relay is slow

## Problem

A device's 30 feeds touch most of a small fleet, and each is served by one home, so the slowest relay set everyone's latency.

## Options

Ten relays and 120 devices in virtual time, 40 ms apart, with 30 posts of 1 kB and 30 reconnects a second. One relay is degraded
for 25 s. Each cell has the p99 of reconnect / saved / shown in ms, from 2 s after the fault began, in one deterministic run.
Without a fault they are 188 / 116 / 102. `cargo test -p tangle-relay slow_relays -- --nocapture` prints the last column.

| Fault | Any two homes vote and save (5494055) | Also hedged reads (9fd12c4) | Routing by latency (kept) |
| --- | --- | --- | --- |
| Commits take 300 ms | 651 / 572 / 633 | 338 / 668 / 663 | 188 / 117 / 101 |
| A hung disk | 320 / 117 / 101, and up to 3.4 s | 188 / 118 / 122, and up to 3.1 s | 188 / 118 / 100, and up to 1.4 s |
| 20% loss | 12,801 / 5,477 / 3,991 | 2,002 / 10,017 / 10,766 | 188 / 117 / 101 |
| 1 Mbit/s | 15,730 / 7,156 / 7,344 | 1,449 / 14,810 / 18,225 | 188 / 117 / 101 |
| 400 ms of delay | 1,025 / 914 / 889 | 1,205 / 3,595 / 1,726 | 188 / 117 / 100 |
| 50 ms of CPU in each 800 | 1,594 / 1,487 / 815 | 850 / 3,908 / 2,967 | 188 / 117 / 100 |
| All ten are slow: shown | 1,156 | 5,390, and 5,670 operations unfinished | 1,168 |

The hedged design moved a feed to its next home when a read had no answer after 120 ms. A gateway takes a feed from one home for
all of its followers, so each hedge made all of them catch up, and a slow gateway hedged for ever. It also never saw a slow disk
behind an open channel. Opening every channel at all three homes was not built: it triples the broadcasts, and a gateway would
have to decode posts to drop the copies.

## What each step of the kept design gained

| Step | Effect |
| --- | --- |
| Relays diagnose themselves, and gateways avoid them | Saving and delivery became flat. Reconnects stayed at 331 to 909 ms. |
| A device returns to its last gateway, instead of taking the next | Reconnects became flat under loss, but rose to 983 and 1,535 ms with delay and a starved CPU: a device that missed its one refusal stayed. |
| The gateway asks each device to leave, and serves it until it has | Those two became flat. At 1 Mbit/s the request waited behind the posts, for up to 5.4 s. |
| Pings to eight devices (6347946), a pause of the fan-out, and a detection time of 450 ms | Little or nothing: 4.0 and 4.2 s. The last made a uniformly slow fleet move its devices. All were removed. |
| A gateway with a slow network resets its connections | At most 2.1 s at 1 Mbit/s and under loss, for each of four choices of the slow relay |

## Cost

`bench city` with 10 relays, 400 devices and 100 posts/s for 25 s on one otherwise idle 32-core VM, at 2c7f9a8 and with its votes
and probes disabled, alternately: 28.4, 29.3 and 29.4 relay CPU-s against 25.3, 25.6 and 26.0. That is 14% more, at 400 deliveries
a second for each relay. Neither cost grows with deliveries.

## On separate machines

[performance-before-0.2.md](performance-before-0.2.md#slow-relays) has the figures. Two things differed from virtual time:

- At 1 Mbit/s, reconnects on the whole fleet stalled for 5 s several times after the relay had shed its work. Probably its
  connections timed out and returned, and the other homes then waited for its inventory. Since a current home no longer does that,
  the stalls did not recur, in one run. The first 8 s remain. The likely cause is that the emulated link has one queue for all
  connections, so a reset waits too.
- Devices that were offline during the detection still dial the slow relay first, and pay 250 ms or more once. The virtual
  devices reconnect every 2 s, which hides that. Racing two relays on each reconnect would end it.

A later change counted unanswered probes, and started a device's second attempt after two round trips. In one run each, the slowest
reconnect at 1 Mbit/s fell from 3.6 to 1.2 s, and the late reconnects under other faults from 400–500 to 200–340 ms. The slowest save at
1 Mbit/s stayed at 3.6 s.
