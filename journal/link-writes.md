# A relay's writes

## Problem

At [the city's peak](city-time.md) a relay wrote to other relays 4,100 times a second, where [we had computed](wake-ups.md) 960, and 650 for reconnects.
The network of those VMs slowed down with the packet rate, and dropped packets from about 40,000 a second for each VM.

## Where they came from

We first suspected messages that the count had missed. The run's own counters showed another cause: **a relay got 19 to 27 sessions a second, not 5**, since devices kept
losing their connections. A temporary counter in the transport then named the frame that started each write, in `bench city` with 40 relays and 1,000 people at 5 posts and
1 reconnect a second. It found one kind that the count lacked, the devices' `Ack`s. The table scales that to 200 relays by the protocol, so it is calculated.

| For each | Kind | Before | Now |
| --- | --- | --- | --- |
| Post | Upload and receipt requests, copies to two homes, three receipts | 8 | 8 |
| | Broadcasts to gateways with a follower in the foreground | 19 | 19 |
| | `Ack`s between homes | 2 | Deferred |
| | Offers between the other two homes, and their confirmations | 4 | Deferred |
| | Opening and closing two replica channels, with the offers after that | 14 for about half of the posts | The same after 5 minutes without a post |
| Reconnect | `Open`s, vote requests, votes, `Synced` | 106 | 106 |
| | Missed posts ahead of `Synced` | Up to 28 | Only those over 4 KiB |
| | The device's `Ack`s | 12 | Those within a stream |
| | The authentication | 2 | 2 |
| Disconnect | `Close`s, the session's end | Deferred, 1 | Deferred |
| Second | Probes and their answers | 96 | 96 |
| | Reports of progress | 40 | Deferred |
| | Heartbeats | 375 when idle, about 50 at the peak | The same |

With 25 posts and 22 reconnects a second, the first column makes about 4,400, which explains the measurement. At 5 reconnects it makes 1,900, and the second about 1,500.
A deferred frame still takes a write if its link stays idle until its deadline. At 7 writes a second on a link, that is one in six for 250 ms.

## What was kept

| Change | Gain |
| --- | --- |
| Each deferred frame has its own deadline. Before, only the next heartbeat wrote it | It permits the next three |
| `Ack`s between homes wait for 250 ms, offers for 300 ms, and a followed feed keeps its channels | In virtual time, four posts after a pause take 4 writes to each other home and at most 2 back |
| A few missed posts wait for the vote | In virtual time, the home writes as often as without them |
| `Ack`s of live channels, progress and the end of a session wait | Not counted alone |
| Budgets for the writes of first answers to devices | In the unit test, 30,000 answers to 1,000 sessions take under 2,000 writes |
| The queueing delay shrinks the budget of reads, and lengthens the wait for a vote | In the unit test, 3,000 frames take 1,256 writes instead of 3,000. A fleet of 40 has the least budget anyway |

Each column below is one run of 40 relays with 10,000 devices each, on VMs of two cores. The second build has other changes too, so the gains are not separated.

| For each relay and second | 14d27f38 | 7dbadef9 |
| --- | --- | --- |
| Writes to relays at the peak | 1,391 | 1,153 and 1,080, in two periods |
| Cores at the peak | 0.37 | 0.36 and 0.34 |
| Writes to devices for each session, while all connect | 10.4 | 4.7 |

**The CPU time hardly changed.** Sending has only 11% to 14% of the thread. Missed pages of graphs have about 12%, spread over a dozen callers, and downloads 10%.
No caller of the allocator or of a hash table has over 0.7%.

## What was not built

| Option | Why not |
| --- | --- |
| Two hops through a grid of 14 by 14 relays | Each of 28 links would carry 200 frames a second, so even a hold of 10 ms leaves 2,800 writes |
| One hub in each zone | The hub would make 20,000 writes a second |
| The fewest relays that cover a device's feeds | Most feeds have a route at the gateway already, and all followers must share its home |
| A copy of the `Open` travels with the vote, and the original is deferred | It saves 28 writes a reconnect, 3% of a relay's, and starts every download one hop later |
| A live route stands for the vote | It shows only what the serving home has. The other two may have saved more |
| Longer batches for the background in a saturated fleet | 8 s would save 650 writes a second, and break the promise of 5 s |
| The authentication waits for its turn like an `Open` | Built, and then bounded by 50 ms: two turns of 200 ms are over half of the time after which a device dials another relay |

What remains is set by promises: 1,740 batches for the background, 450 heartbeats and 500 posts for the foreground, 475 urgent broadcasts, and the votes.

## A window that escaped the pacing

After these changes, the slowest save beside starved relays took 1.9 s instead of 1.1 s. Disabling them one by one gave anything from 0.5 to 1.9 s, so none was the cause.
We wrongly blamed the least rate of urgent copies, and then short streams. A log of the grants showed one of 8 MB without a charge: the first `Ack` of a copy can precede
the decoding of its first chunk, and the channel did not yet count as receiving a backlog. With that paced, the slowest save took 0.26 s.

Saves that need a copy had gained from those windows, and now took up to 1.9 s. Both directions had equal grants, although only one had the urgent copy. With the other one yielding, they took up to 1.3 s.

## Memory

Two relays with 10,000 people on a machine of 32 cores, under load. Each row is one run, and has the figures of one relay.

| | Threads | Allocated, MiB | Anonymous RSS, MiB |
| --- | --- | --- | --- |
| Before | 40 | 240 | 412 |
| Pools use their most recently idle thread, and the others exit after 5 s. This run also had 64 instead of 32 MiB for pages, and was sampled 38 s later | 10 | 286 | 345 |

We had taken the difference for fragmentation by the upload. A walk of the allocator's pages showed about 33 pages of 512 KiB for each size from 12 to 80 KiB, which is one for
each thread. Those had about 110 MiB, of which 25 were in use. A machine with fewer cores has fewer threads, and gains less.

About 9,000 small graphs were still open from the upload, at an estimated 60 MB. Such a graph now becomes cold after a minute without use. That matters only once a relay's
tangles leave it no spare memory, from about 55,000 on, so this run does not show it. The larger cache of pages was not kept, since [it had not saved CPU time](graph-paging.md) before.
