# The whole city before release 0.2

[The last section](#machines-and-latencies) has this run's machines and latencies. It is **one run** of fc7fb21d. Both the build and the machines differ from
[the first](city-time.md), so the gain from a median reconnect of 7.4 s to 150 ms, and from 130 to 87 cores, is not separated. With a VM for each relay, the older build
[already served 40 relays well](city-rehearsals.md#the-builds), so much of it is the machines.

The build had two bugs that were found by reading and fixed afterwards: a save behind a cut gateway could hang (fb6a9505), and a gateway's window of `Open`s could stay shut once
its devices had left (2558ca40). A lost zone makes many devices leave, so the second may be part of what follows. We do not know.

## Where the time goes

The shares are those of a relay's main thread, from `summarize_samples.py`. The limits are [those of the first run](city-time.md#the-whole-city), which assume faster processors.

| Phase | Limit | Half / 90% / last | Thread runs | Waits for a core | For the disk | For input | Cores a relay, and the kernel's share | Stolen CPU | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Upload of 6.6 million entries to each relay | 43 s | 664 / 688 / 936 s | 48% | 34% | 0% | 17% | 0.89, 19% | 7% | Other guests took 38% of one VM, and over half at times. Its relay held up the last uploads for two minutes, and then stayed down |
| Connecting 10,000 devices to each | 5 s | 52 / 52 / 56 s | 50% | 38% | 0% | 12% | 0.59, 24% | 12% | Their VMs lost 12% to 18% of their CPU time |
| Connected, without posts | | | 6% | 2% | 0% | 92% | 0.07, 28% | 3% | |
| The peak, without a fault | 0.06 cores | | 36% | 26% | 0% | 38% | 0.42, 39% | 6% | |
| A carrier's 600,000 devices return | 10 s of arrivals | Median 21 s, p99 44 s after each one's attempt | 43% | 46% | 0% | 11% | 0.49, 28% | 18% | The thread had no core: the VMs were 89% busy, and the relays took a quarter of them |
| A tenth down | | | 43% | 38% | 0% | 19% | 0.58, 31% | 11% | Over 1% of the reconnects waited until the relays returned |
| A zone down | | Median 88 s; over 1% never ended | 46% | 41% | 0% | 13% | 0.51, 30% | 20% | See below |

At the peak a relay made 1,660 writes a second to other relays and 2,880 to devices. Its thread spent 32% in system calls, 25% in the engine's flush and 16% on frames. The p99 of a
single second without a fault was 250 ms at best, and 470 ms in the median second. A reconnect waits for the slowest of about 60 relays, and each of those waits for a core a quarter of the time.

## The lost zone

| Time | What the samples show |
| --- | --- |
| 0 to 30 s | 395,000 devices look for a gateway. A relay admits 50 to 70 sessions a second, where it admitted 200 in the setup and a relay of the faster fleet up to 245. It refuses about 1,000 connections a second. The devices' VMs are 80% to 90% busy |
| 0 to 80 s | The fleet log has no lasting leader, so the dead relays are never excluded. A test reproduces that with a delay of 0.4 s each way. We did not measure the delay in this run |
| 75 s | Deliveries are back at their rate, with 16 sessions a second at each relay. The fleet seems to be recovering, but reconnects still take a median of over a minute |
| 90 s | The partition begins. Afterwards a fifth of the relays are excluded, and 8% still are 210 s later |
| 170 s on | The rolling restart adds its devices. Deliveries fall to a third of their rate, and stay there |

So the run does not show whether the fleet would have recovered from the zone alone. We should have left more than a minute after it.

## What stands in the way

1. **Spare capacity for sessions.** A zone's loss gives each remaining relay 2,500 sessions of 30 channels. A relay and its homes take about 2 ms of thread for one on the faster VMs, so 3 s need
   several cores, and sessions are on one thread. A second gateway that already holds a device's routes would remove that work.
2. **A fixed election timeout.** It should grow while elections fail. The leader's heartbeats use the same ticks, so all voters must agree on the longer time, and we did not risk that before the release.
3. **Rejoining.** Excluded relays catch up too slowly while the fleet is saturated, and their absence keeps it so.
4. **Feeds whose three homes die in turn.** A substitute starts its copy only when two are absent. With a tenth down, copying after the first absence would cost a tenth of all data.
5. **The machines.** The tunnel took about as much CPU time as the relay, and the two shared two cores with other guests. The next run needs four cores for each relay.

## Machines and latencies

**200 relays carry the city's peak, but miss its latency targets, and did not recover from the loss of a zone.**

This is **one run** of `bench city`, with one minute between most faults, at fc7fb21d. Four later fixes of relays have not run at this size. It has 2 million
emulated devices and 2,000 real ones, 296,500 encrypted feeds with 56 million memberships, and 5,000 posts, 1.4 million deliveries and 1,000 reconnects a second.
Each relay had a VM of two cores, and the devices had 100 VMs of four, 40 ms away. Their AMD EPYC processors lack AVX-512, and vary by up to 2x. A tunnel
on the same cores carried all packets, and other guests took 6% to 20% of the CPU time. One relay stayed down, since its VM was too slow for the setup.

Each cell is the emulated devices' median and p99. The last column is a separate run of 40 relays with the same load on each, at 8f39ae2c, on faster VMs.

| Measure | Target for the p99 | 200 relays | 40 relays |
| --- | --- | --- | --- |
| **No fault** | | | |
| Reconnect to current | 200 ms | 150, 1,311 ms | 78, 171 ms |
| Publish to saved | 100 ms | 75, 539 ms | 57, 102 ms |
| Publish to shown | 120 ms | 72, 516 ms | 54, 102 ms |
| Relay cores in all | 50 for 200 relays | 87 | 15 |
| A relay's RSS | 300 MB | 650 MB | 520 MB |
| **One relay dies** | | | |
| Its devices are current again | 3 s | 1.0, 2.3 s | 1.8, 3.6 s |
| Publish to saved, and p99 to shown | 3 s | 0.07, 0.8 s; 0.7 s | 0.09, 1.0 s; 0.9 s |
| **A tenth have died in turn, and 5% are starved** | | | |
| Reconnect to current | 200 ms | 4.5, 54 s | 0.4, 49 s |
| Publish to saved | 100 ms | 0.6, 22 s | 0.09, 9.2 s |
| Publish to shown | 120 ms | 0.4, 6.8 s | 0.08, 3.1 s |
| **A carrier returns** | | | |
| Its 600,000 devices | 15 s for all | 21, 44 s | Not run |
| The others' reconnects | Twice the normal p99 | Up to 17, 43 s | Not run |
| **A zone is lost** | | | |
| Its devices are current again | 3 s | 88 s, infinite | 21, 31 s |
| **Real devices have converged after** | | | |
| One relay's return | 10 s | 1.0 s | Not run |
| The carrier's return, and the backlog of 40,000 posts in its wake | 10 s | 34 and 43 s | Backlog: 7.7 s |
| The tenth's return | 10 s | 17 s | 2.5 s |
| The zone's return | 10 s | Never | 3.9 s |
| A partition of 20 s | 10 s | Never | 17 s |
| A rolling restart of 20 relays, or of 8 | 10 s | Never | 0.7 s |

The relays of the tenth died 3 s apart, or 7 s among 40. That is too fast for substitutes to copy every feed whose homes die in turn. The partition and the
restart of the large run met a fleet that had not recovered.

The large run **failed** its own check, and the small one passed. No device got a post twice or a wrong one. In 134,761 records of real devices, the checker found no
unauthorized post and no difference in order. It found 1,259 violations of convergence, and 12 posts without an event. It could not read the saved posts back from the overloaded relays.
