# A saturated fleet that recovers

## The problem

[The whole city](city-time.md) did not recover from the loss of a tenth of its relays. A later run of 14d27f38 with 40 relays, on VMs without stolen CPU time, broke without any fault.
The relays' samples of those two runs showed these loops. Each figure is from one run.

| Loop | What the samples showed |
| --- | --- |
| Lost connections cause lost connections | A VM's network drops what exceeds about 40,000 packets a second. Each lost connection closed 7,000 channels, each with a write of its own. A relay's writes to devices rose from 2,700 to 20,750 a second, and half of all connections timed out. Relays then took themselves for isolated, and closed all of their channels too |
| Copies outlive their cause | Gateways that reached no home of a feed chose substitutes, 6,400 tangles for each relay. Their copies took 75% of the thread for minutes after all homes were back |
| Copies starve the homes that would end them | 28 restarted relays each lacked 2,000 to 9,000 posts, were idle for up to a third of their time, and finished no repair in 50 s. Their sources spent the whole budget on urgent copies to substitutes, which also could hold 56 of their 64 slots |
| Saves cost more the longer they take | A device repeats its request every second, and each repetition was signed. Without any new post, each relay signed 2,000 receipts a second, where the peak takes under 100 |
| Devices keep relays apart | A saturated listener drops SYNs, also those of relays. Eight restarted relays had 28 to 38 of 40 connections after 5 s, and 33 to 39 after 20 s. Full relays answered soonest, and refused up to 700 devices a second each |
| Everybody is slow | 29% to 80% of the relays called themselves slow. That doubled their votes, and stopped all moves, also from a home that was seconds behind |

We first took the restarted relays' own lack of idle time for the cause, and [raised their rate](metastability.md#views). The samples refute that: they had idle time, and received nothing.

## Lost connections

| Option | Verdict |
| --- | --- |
| A longer timeout | Not built. A frozen relay must cost at most 3 s |
| Heartbeats ahead of other frames | Not built. The send queues were empty, and TCP waited for its retransmissions |
| Keeping a lost connection's routes for its return | Not built. Both ends would have to resume thousands of streams |
| In a congested fleet, only the log's exclusion ends a silent connection after 2 s | Kept. Most voters must miss the relay, which one lossy connection cannot cause. The price is that a cut between two included relays then takes 8 s, unless a relay hears under a quarter of the fleet |
| A budget for the `Resync`s of devices in the background | Kept, at 2,048 devices a second. After the loss of a zone, the last such device waits for 4.5 s or more, and one in the foreground not at all |
| Half of that budget, and an eighth of that while 1,024 `Open`s wait | Built first. One tick's budget exceeded the threshold, so the throttle mostly applied. On 40 VMs, devices in the background converged 54 s after a partition, on loops that were 50% to 65% busy |

The window of `Open`s counted each as read after 1 s, so a home that was over a second behind got 8,192 more in every second. It now times out only while the home answers nothing.

## Copies

| Option | Verdict |
| --- | --- |
| What goes to a home that catches up goes ahead of urgent copies, and has 256 slots of its own | Kept |
| The log includes a relay that lacks few posts after 5 s | Kept. Otherwise its slowest source of 199 decides. Without the bound of 16,384 posts, a new post would make each active feed's refill unpaced |
| Everything from a substitute to a home goes ahead too | Built first. Two tests of saves then missed their limits, with 1.8 and 11 s. That direction is mostly an echo of the copy |
| A substitute that is asked for a receipt opens a channel only to the home | Kept. Two substitutes used to send each other the whole feed as well. With the row above reverted, twelve saves that need copies take 5.8 s, where they took 7.4 s |
| The receiver discards offers that its own view does not call for | Kept. A sender with another view repeats its offer within the next 2 s, so the copy goes on |
| No copy for a save: a receipt for the newest posts alone | Not built. It needs [receipts for spans](page-delivery.md) |

Our first cancellation told a handoff's channels from a copy's by the kind of the slot. A handoff inherits the slot of a finished copy, so its channels were closed and opened for ever.
800 seeds had passed. One of the next 400 did not end, and a run on 40 VMs sent 250,000 frames a second from each relay. The channel itself now records who opened it.
`a_handoff_that_follows_a_copy_does_not_reopen_its_channels` heals two cut links during a copy. The relays then send about 1,000 frames in 20 s, and without the fix each of its four cases exceeds the limit of 20,000.

A large feed usually has a merge post, which may be a deletion, so its handoff still fetches the rest of it. That is background work, and follows the checkpoint.

## Retries

| Option | Verdict |
| --- | --- |
| Devices repeat their requests for receipts less often | Not built. Released devices would not, and a request to a new relay would be late |
| The gateway thins them out, for each peer connection | Kept, for homes. A save that waits for a minute costs a quarter of the signatures. At first substitutes got fewer too, and one that saw no absent home would have cancelled its copy between two requests |
| A second port for relays | Not built. Every operator would have to open it |
| The relay that was away accepts every socket, and admits the addresses that it has dialled first | Kept. The others dial it every 1.5 s. Devices behind the same address share that budget |
| A full relay names a lighter one | Not built. It needs a new message. The full relay pauses its handshakes instead, so the others win the races |

## Slowness

| Option | Verdict |
| --- | --- |
| Rank the relays by their delays | Not built. A relay probes each other once in 16 s, and the ranks would need a new message |
| A margin that grows while over a tenth call themselves slow | Kept. Every relay counts about the same number, so all have about the same margin. It shrinks again, so for some seconds in each minute too many are slow. No device is shed while it lasts |
| Avoid a home whose round trips exceed 500 ms and four times the median, even without spare capacity | Kept, for up to a tenth of the relays. Its queue would otherwise grow without end, and most devices have a feed on it |

A relay that keeps stalling sheds its devices even in a congested fleet. Otherwise 5% of all devices stayed on starved gateways.

A new channel joins the gateway's other channels of its feed, and those in the background stayed on a slow home. By our estimate half of all reconnects then met one of 5% slow homes. The new channel now moves them.

## What was left alone

A relay at three times its capacity in posts still refuses none. A refused device keeps its post and sends it again, so the work only moves to a later time, while
late posts share writes and [cost half as much](../docs/performance.md). A refusal would also delay a save for the sake of a delivery.

## Evidence

The tests run in virtual time: `saturation.rs`, `noisy_fleet.rs`, `background_copies.rs` and `overload.rs` in `crates/tangle-relay/tests/fleet`. The virtual network drops no packet because of load,
so the first loop is tested only in its two halves. Each figure is from the one deterministic run, on the parent of 9abcb789 and on that commit or a later one.

| Scenario | Before | After |
| --- | --- | --- |
| Ten saturated relays lose a zone and a further relay, which return while saves wait for copies: until all are included and saved | 26.5 s | 2.5 s |
| The slowest reconnect meanwhile | 16 s | 1.6 s |
| Nine of 20 relays are late: the mean number that call themselves slow | 9.0 | 1.7 |
| 20 connections of a congested fleet lose their packets for 3 s: lost connections | 20 | 0 |
| Attempts in 20 s of a device that every relay refuses as full | 40 | At most 15 |

On 40 VMs, 8f39ae2c had the changes above except those for stalling relays and the final budget. One run lost exactly one zone: all devices were connected again after 14 s, with a failover p99 of 31 s,
and the relays were included 12 s after their restart. It passed its checks through all of its faults. The runs of earlier builds did not recover, but they had lost eight relays of two zones,
and so two homes of 4% of the feeds. **The gain is therefore not isolated**, and no single change was measured by itself on VMs.

On one busy machine, 15 relays with 6,000 devices shared two cores, and five of them were killed or starved. All were included again about 28 s after their return with 14d27f38, and about 20 s with e62ecbba,
in one run each with samples of 8 s. The latencies during the fault were worse in the second run, and so were those before it, since the machine was busier.
