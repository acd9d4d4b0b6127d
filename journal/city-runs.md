# The city on separate machines

One machine cannot show a partition, or a fleet whose relays each have their own core. We ran `bench city host` on
one-core microVMs: a relay or 50 device processes on each, and 40 ms between devices and relays. Each row is one run.
Every run delivered every post exactly once, with equal digests.

| Machines | Relays | Build | Faults | Result |
| --- | --- | --- | --- | --- |
| 20 | 4 | Before `fab182b` | None | p99 of 328 ms to reconnect, 183 ms to saved, 217 ms to shown |
| 100 | 20 | `fab182b` | Kill, freeze and wipe one relay each; cut off a fifth for 12 s | The freeze cost 3.1 s. Recovery took about 18 s after healing |
| 100 | 20 | `9569cb3` | The same cut; a 40,000-post backlog | 9 to 11 s after healing. The backlog's 2 million deliveries took 16 s |
| 200 | 40 | `3900fbb` | Kill 2, freeze 2, wipe 1; the backlog | The freeze cost about 3 s, and the backlog 10.6 s |
| 200 | 40 | `f6e1234` | Cut off a fifth for 12 s | About 13 s after healing |
| 100 | 20, on two cores | `7c0985f` | Kill, wipe, freeze, the cut, nine thefts, the backlog | p99 of 282, 125 and 149 ms; 1.9 s after healing |
| 1,000 | 200, on two cores | `7c0985f` | The same, with ten relays killed and ten frozen | p99 of 420, 102 and 132 ms; 5.1 s after healing |

The relays got a second core because the tunnels, not the relay, took half of one with 15 relays, and the traffic of
199 links cannot be batched. With 200, a relay process used 0.16 of a core and its machine 1.1.

The 1,000 machines had better tails for saved and shown than the 100. A post to a thread of 2,000 writers wakes 25
devices of each core in the small fleet, and 2 or 3 in the large one. The reconnect p99 fell from about 430 to 280 ms
after the first minute. The tunnels to nine relay machines were reported unresponsive at the start, and a device waits
250 ms before it dials a second relay, which would explain it.

Three device machines stalled for about 20 s. On the two that we examined, the kernel showed no more user, system or
I/O time than on a healthy one, so we do not think that the daemons caused it.

## The partition storm

Killed, frozen and wiped relays cost seconds, but the first partition broke the 10 s promise. Behind the cut, relays
became substitute homes for feeds that they had never stored. Every follower saw an empty home and uploaded the feed's
whole history. The relays' total CPU rose from 2.5 to 9 cores, and the substitutes stayed overloaded long after healing.

`9569cb3` lets one follower at a time refill a stale relay. Recovery fell from about 18 s to about 10 s. That is one run
each, and the second cut came at 16 s instead of 98 s, when the histories were shorter, so the change may deserve only
part of the gain. The total CPU still peaked at 9.6 cores. On 200 machines, with the cut at 59 s, recovery took about
13 s, and [partitions.md](partitions.md) has the causes.

Recovery is read from the timeline, as the latest completion of the reconnects scheduled around the cut.

## Latency without faults

The fleet misses the p99 targets for saved and shown by 2 to 3 times, while 100 devices on one quiet machine meet them.
The relays used about 0.14 of a core each. The device machines used about a quarter of theirs, but a post to a large
thread wakes many of their 50 processes at once. We suspect that queueing, and did not confirm it with fewer devices to a core.

## Stolen laptops

Beside the first 200-machine run, a script on the HTTP API let two stolen laptops each race 5,000 posts against their
revocation. The timelines were equal after 1.1 and 1.3 s, the first 1,000 posts were all labelled, and the next post got
403. That script is not part of `bench city`.

## Slow consumers and saturation

To bound memory under a flood, the gateway summed all send queues each time that it had broadcast a quarter of their
limit, and disconnected the largest. At saturation every reading device has a small queue until the next round of
writes, and 10,000 of those pass 128 MiB. The gateway then disconnected healthy devices, whose reconnects added to the
load: `bench fanout` at 2 million deliveries a second never finished, once after 608,000 disconnects, and at 1 million
it reached 422,000 per CPU-second with a p99 of 8.5 s (median of three, quiet machine).

Between ticks the sum now covers only queues of 128 KiB or more. One run each on the shared machine then finished with no
channel closed: 1,546,000 deliveries per CPU-second at 2 million offered, and 1,444,000 at 3 million. The flood with
frozen followers was not measured again.
