# A relay's steady state

## The limit

One of 200 relays does this in a second at the city's peak. The counts follow from the protocol, and the costs from profiles of a shared VM.

| Work | Count | µs each | ms |
| --- | --- | --- | --- |
| Batches to 9,000 devices in the background | 1,740 | 9 | 16 |
| Posts and heartbeats to 1,000 in the foreground | 500 and 450 | 9 | 9 |
| Writes to relays: 18 urgent broadcasts and about 15 other writes for each upload, and probes | 960 | 9 | 9 |
| Reads | 1,200 | 5 | 6 |
| Commits | 75 | 230 | 17 |
| Verifications | 75 | 29 | 2 |

That is 0.06 of a core without reconnects, or 12 cores for the fleet. Before the changes below, 40 relays with 10,000 devices each took 0.36 to 0.45 of a core each
on borrowed VMs, with up to 3,300 iterations of the event loop a second.

## Wake-ups

The profile is flat: no function of the program has over 2%. Each iteration starts with cold caches, and runs the flush of every role. In runs of `bench city --relays 24`
at 25 uploads a second for each relay, CPU time followed the number of iterations, which the machine's other load set: 36 µs a delivery at 720 a second, 26 to 29 at
450 to 590, 21 to 23 at 310 to 380, and 16 to 19 at 110 to 240.

| Option | Result |
| --- | --- |
| Hold each write to a peer for a few ms | Not built. A link of a fleet of 200 carries about 5 urgent writes a second, so a hold of 3 ms would merge under 2% of them |
| io_uring | Not built. System call entry is under 1% of the profile |
| Skip the flush after an iteration that had only broadcasts | Not built. At 500 iterations a second, most have another message too |
| **Limit the wake-ups by input to 500 a second** | Kept. A token bucket leaves an isolated request undelayed. The loop sleeps on the channel of job results, so no commit or disk read waits |
| **Heartbeats and background batches at multiples of 125 ms** | Kept. They were due at 85 and up to 1,700 different times a second |

**The limit's own gain is not measured.** At a load average of 120, relays waited for a core so long that they made fewer than 500 iterations without it.
The slots took `bench share` from 247 iterations a second to between 150 and 184. With all other changes since d9c3842a, it made 42,900, 39,700 and 41,500 deliveries
per CPU-second, against 31,800, 37,500 and 38,900 in the same runs.

## What stands between that and twice Mosquitto

| Share of the relay's process in `bench share` | |
| --- | --- |
| `sendto`, of which nearly half wakes the load generator | 40% |
| Commits. Most of these posts are their key's first in the feed, which takes three: the quota, the post and the index of authors | 15% |
| Admitting, verifying, storing and reading back 25 posts, with cold caches | 15% |
| Fan-out and encryption | 11% |
| The scan for vouched members, which the set-up leaves | 4% |

The relay makes 0.55 writes for each delivery, and those alone cost three fifths of the target. A lazy commit for the first and the last of those values was not built.

## Deferred broadcasts

24 relays, with about 13 devices in the foreground on each, ran side by side with and without the deferral. It took the writes to other relays from 799 to 596 a second,
and the CPU time from 25.8 to 25.1 µs a delivery. That is one pair; a second one failed in the measuring script. With 200 relays a post reaches 122 gateways instead of 23,
of which 18 are urgent, so by the protocol it saves 2,600 writes a second and as many reads. It stays.

A post could wait 0.5 s at its home and then 5 s at the gateway. An interval of 4.5 s would have cost 11% more writes. Instead a batch leaves at most 4.5 s after its first
post has arrived, which shortens only the intervals that get a post in their first half second.

## Floods to the background

At 3,000 posts a second to 2,000 devices, each device in the background got its own copy of 5 s of posts at once. Such a batch now waits as references, like a bulk broadcast.
The first column is one run, and the second three.

| `bench share --background-share 0.9 --connection-count 2000 --feed-count 400 --duration-s 10` | Before | After |
| --- | --- | --- |
| 3,000 posts/s: peak RSS in MB, and disconnects | 1,251 and 376 | 251 to 290, and none |
| 9,000 posts/s: the same | 1,578 and 824 | 376 to 399, and none |
| 9,000 posts/s: million deliveries per CPU-second | 0.54 | 0.97 to 1.00 |

Two further runs at 15,000 posts/s were stopped after 150 s, without a report. In a repetition of one, the posts had arrived after 30 s, and a further 67 s were the benchmark's
final reconnect, in which every device downloads them again.

## Saturation

The loop now gives a time budget to timeouts and to the results of jobs, reads links between relays from a queue of their own, and does not count a link as silent while its input
waits. Tests with a slow node show each rule; no fleet has measured them. One flush of the node, one read of 64 KiB and the shards' reports of up to 1 MiB still run to their end.

## Memory

A sampling allocator found 235 MB alive in the 297 MB of `bench share`, of which 84 MB are the tables of tangles and values in the store and in replication, and 52 MB are routes and channels.
With three relays for 10,000 people it found 339 MB in 490 MB, and graphs were 198 MB of that. Idle send buffers had 35 MB, and are now trimmed to 2 MiB for each loop.
A broadcast group and a subscription no longer allocate, which by their sizes saves about 20 MB in the city. Relays of that size had 640 MB before any device connected, so the
target of 300 MB depends on the store and on the allocator's fragmentation.
