# The whole city

## The questions

One machine carries one district: 10,000 people on six relays. On an idle machine that run passes every check, with a p99 of 20 ms to
reconnect and 60 µs of relay CPU for each delivery. It cannot answer these:

1. What does the city's peak cost with 200 relays, where a feed's followers share few gateways and a reconnect's requests share few links?
2. Do the p99 targets hold with 10,000 devices on each relay and a round trip of 40 ms, also through each fault?
3. Do 600,000 returning devices, or the 400,000 of a lost zone, start a storm? On starved cores, one district did not recover from one.

Only 2 million connections on 200 relays answer the first. None of the runs on this page reached its load. [city-time.md](city-time.md) has the later ones.

A fourth comes before them: does a fifth of the city, 40 relays with 10,000 people each, reach its load, and where does its time go? Its set-up
takes 22,000 CPU-seconds and 240 GB of disk, which one machine lacks.

A fifth followed from the whole city's run: how many small writes a second does one such VM's tunnel carry before its delay grows?

## The runs

All ran on borrowed VMs, with 40 ms between devices and relays, and tunnels that use the VMs' own cores. Some VMs lost over half of their CPU
time to other guests. Each row is one run.

| Relays, people | Relay machines | Build | Outcome |
| --- | --- | --- | --- |
| 20, 200,000 | 5 of 8 cores | 61f70437 | The disks of 24 GB filled. A relay needs 6 GB, and 8 during a merge; 70% is graph rows |
| 10, 100,000 | The same | The same | The upload took 229 s. Eight minutes later the index was still merging |
| 200, 2,000,000 | 100 of 4 cores | With the first merge fix | On starved machines the index reached 450 runs, and those relays kept losing their peers |
| The same | The same | With both merge fixes | The upload took 647 s, and the merges 55 s more. **The fleet collapsed while the devices connected** |
| The same | The same | Main, with the send budget | Starved machines held the upload to 5,000 posts/s a relay, so we stopped it |
| 100, 1,000,000 | 50 of 6 cores | The same, and then main | One starved machine made the upload take 1,285 s. **The devices did not connect with either build** |

## Merges

| Fault | Cause | Fix |
| --- | --- | --- |
| A run of 2.4 GB was rewritten every 17 s, with 290 files left | Under load, each pair of new runs began a merge that did not finish. Afterwards the newest, large run was merged with one of those at a time | The smaller merge goes first. A test reads each row at most 6 times, and read it 16 times |
| 450 runs, and a maintenance thread at 3% | A step was 1 MiB and took a turn of the event loop. Each further run slowed every lookup, and so the loop | A step grows with the number of runs. The next run had about 40 during the upload |

The first fix alone was wrong to trust: it bounded the work after the load, and did nothing during it. A merge still makes two system calls for
each value, and 60% of its time is the kernel's.

## The collapse

The generator kept 51,000 first connections in progress. These are means over one relay of each machine:

| Seconds since the first connection | Devices | Call themselves slow | Connected relays | View | Substitute tangles |
| --- | --- | --- | --- | --- | --- |
| 5 | 265 | 90% | 200 | 3 | 0 |
| 36 | 1,103 | 55% | 200 | 11 | 8 |
| 108 | 1,539 | 50% | 199 | 36 | 643 |
| 208 | 1,864 | 98% | 191 | 71 | 1,259 |
| 308 | 2,067 | 100% | 131 | 100 | 1,849 |
| 408, after 80 s with the devices stopped | 1,856 | 100% | 143 | 102 | 3,355 |

No relay came near its 10,000 devices, and one accepted at most about 190 a second. The fleet did not recover in the 100 s for which we stopped the devices. We read these loops
from the counters and from profiles of two machines. No run has separated them.

| Loop | Evidence | Change |
| --- | --- | --- |
| Busy relays blamed their network, and reset their devices | 72 sessions shed a second, of 91 accepted | [overload.md](overload.md) |
| Each follower uploaded a feed's history to a substitute | [A regression](bugs/every-follower-refills-substitute.md) in that build | Fixed |
| One flush filled the send queues of 199 peers, so heartbeats stopped. Lost peers made substitutes, which asked for more copies | `send_chunk` had 25% to 40% of the thread, and a metrics request took up to 1.7 s | A budget of 1,024 posts for each priority between two polls |
| Checkpoints stalled, and every vote walked all views since the last | `Intervals::new` had 16% to 29% of the thread | Views that concern none of the homes are skipped |

## Those changes did not end it

The last run connected only 50 devices a second to each relay, and began after a pause of 2 s of one machine that was still merging. Without the changes
of overload.md, every relay's thread was saturated within three minutes, relays shed their devices again, and most had about 900 substitute tangles.

We then restarted all relays at once with main. That is harsher than a clean start, since the substitutes' copies and about 200,000 devices were there already.
The watched relay shed nothing, and kept at least 89 of its 100 links. But its devices stayed at 2,300, its new sessions fell to 2 a second, and in 130 s its substitute
tangles rose from 1,770 to 3,650, and the view from 148 to 220. So the mesh now mostly survives, and serving does not.

| Share of the relay's thread | While connecting | Two minutes after the restart |
| --- | --- | --- |
| Ranking all relays for a tangle (`select_relays`) | 11% or more | 25% |
| `Intervals::new`, which includes part of that | 8% | 21% |
| `Home::flush`, mostly `take_outdated_requests`, which stamps 1,024 receipts again after each change | Under 5% | 16% |
| The first read check of a channel, with its page reads | 14% | Under 5% |
| Sending posts | Under 5% | 10% |
| System calls | 22% | 6% |

These were the next steps. [metastability.md](metastability.md) and [reconnect-cost.md](reconnect-cost.md) have their outcome.

1. Copies to substitutes must yield to devices. A few starved relays are excluded again and again, each pair of them gives hundreds of large feeds a substitute,
   and the limit of 3 MiB/s for each is most of a thread at these feeds' cost. Slow those copies while the loop is busy, and start none for a relay that is only late.
2. Cache a tangle's homes, acting set and intervals for a membership, so that a vote, a receipt or a handoff ranks no relay.
3. A view changed every two seconds. Bound the work of each, and let a relay that is behind stay excluded until it has caught up.
4. A first connection costs the fleet about 6 ms of its threads. The carrier's return allows 3, beside the load.
5. Make a run cheap. Keep the relays' directories between runs, do not wait for every third home, and reproduce the loop on one machine with starved relays and large feeds.

## Deferred broadcasts

By the protocol, a post to 189 followers takes about 122 writes between relays, although only about 18 of those gateways have a follower in the foreground.

| Option | Outcome |
| --- | --- |
| Defer for all devices in the background | Not built. It gives up "the first post at once" |
| The home defers while a feed has had a post in the last 5 s | Not built. It needs no message, but by the Zipf weights covers a fifth of the posts |
| A gateway names the tangles with a follower in the foreground, or one without a recent post | Chosen. The other broadcasts, and the closes of live channels, wait for the connection's next write or heartbeat |

`bench city --relays 60 --zones 5 --people 2000 --emulated-posts-per-second 200 --emulated-reconnects-per-second 5 --history-posts-per-feed 10 --devices 4
--feeds 40 --posts-per-second 2 --duration-s 20` ran alternately with seeds 1 to 3, on a busy machine. The later build also has the changes of overload.md.

| | Before | After |
| --- | --- | --- |
| Deliveries per relay CPU-second | 9,052, 8,854, 8,176 | 9,610, 10,396, 10,222 |
| p99 to shown in the foreground, in ms | 9, 39, 62 | 93, 53, 10 |
| The same in the background | 4,967, 5,021, 5,075 | 5,186, 5,186, 5,131 |

The heartbeats of 60 relays are a larger share here than in the city, whose gain is not measured.
