# Where the city's time goes

[The first runs](whole-city.md) never reached their load. These three did. Each is **one run**, on VMs with 40 ms between devices and relays. Two relays shared a VM of
four cores with the tunnel that carries its packets, and other guests took a mean of 12% of the CPU time, and over half on some VMs.
`benchmarks/city/sample_host.py` took the samples, and `summarize_samples.py` made the rows. The shares are those of a relay's main thread, until 90% had finished.

## The whole city

200 relays on 100 VMs, 2 million emulated devices and 2,000 real ones on 50 VMs of eight cores. The build was 39d38caf with the stall advice of a0efc416.

| Phase | Limit | Half / 90% / last | Thread runs | Waits for a core | For the disk | For input | Cores a relay, and the kernel's share | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Upload of 6.6 million entries to each relay | 43 s | 1,144 / 1,156 / 1,404 s | 32% | 15% | 0% | 53% | 0.56, 21% | Waiting for others: each upload awaited its third receipt, so all ran at the pace of the most starved VM. We replaced one with 58% stolen CPU. The last relay had 47%, and its backlog cut it to 1,300 entries/s |
| Connecting 10,000 devices to each | 5 s | 72 / 72 / 76 s | 55% | 27% | 0% | 17% | 0.66, 28% | A slower machine, with 38% stolen CPU. One starved VM of the generator never finished, and was replaced |
| Connected, without posts | | | 11% | 3% | 0% | 86% | 0.11, 31% | |
| The peak, 44 s without a fault | 0.06 cores | | 49% | 37% | 1% | 13% | 0.65, 35% | |
| A tenth down and 5% starved | | | 54% | 34% | 0% | 12% | 0.71, 25% | |

The upload's limit is one signature check of 13 µs for each entry, on two cores. That of connecting is a handshake of 0.26 ms and 30 writes of 9 µs on one thread.
[wake-ups.md](wake-ups.md) computes that of the peak. The kernel's share is mostly sending.

| Request, at the peak without a fault | Limit | Median | p99 |
| --- | --- | --- | --- |
| Reconnect to current | 41 to 82 ms | 7.4 s | Infinite |
| Publish to saved | 41 ms | 1.2 s | Infinite |
| Publish to shown, in the foreground | 41 ms | 3.3 s | Infinite |

**The city is not served.** The fleet made about 70% of the 1 million deliveries a second with 130 cores, and a relay had 880 MB. With 20 relays killed in turn, the medians grew to minutes.
The killed relays were not included again, since they got no idle time to catch up, and after a lost zone and a partition half of the fleet was excluded. It did not recover.
The latencies are those of the 87 of 200 districts that reported. Once devices failed, the generator's VMs were saturated, and parallel attempts used up the 20,000 files of many of its processes, so it is part of the collapse. 7% of the devices had lost their connections before the load began.
No reporting district saw a duplicate, a wrong post or a false `is_current`. Too little of the history arrived to check the promises.

## What it waited for

The thread mostly had work and no core: the VMs were 83% busy, and the relays took 33% of their cores. So we measured the network alone. On 120 VMs of four cores, one process each sent
320-byte TCP messages to all others at a fixed rate, and timed the echoes of one in 50 from their scheduled times.

| Writes a second from each VM | 2,000 | 6,000 | 10,000 | 14,000 | 20,000 |
| --- | --- | --- | --- | --- | --- |
| Median round trip in ms: the median VM / the worst | 3 / 29 | 6 / 156 | 10 / 786 | 25 / 2,013 | 56 / 6,201 |
| p99 of the median VM | 40 | 180 | 576 | 1,284 | 6,584 |
| The same with 24 VMs, about | 15 | 35 | 40 | 95 | 60 |

A VM with two relays made about 14,000 writes a second at the peak. **At that rate this network alone has a p99 of over a second**, and a reconnect waits for the slowest of about 60 relays.
So these VMs cannot show the p99 targets unless a relay makes about a seventh of its writes, and the run does not tell how the fleet behaves on a real network.
That does not excuse the rest: the CPU time is 2.6 times its target, and the fleet must recover on any network.

Of a relay's 7,000 writes a second, 4,100 went to other relays and 2,700 to devices. The profile of its thread is flat: system calls 24%, handling frames 24%, the engine's flush 17%.

## A fifth of the city

40 relays with 10,000 devices each. The second build differs in many changes, so their gains are not separated here.

| | d9c3842a | b76c6105 |
| --- | --- | --- |
| Upload: half / 90% / last | 514 / 526 / 598 s | 328 / 328 / 352 s |
| Connecting | Paced to 50 a second, at 8.5 ms of the thread each | 36 s, at about 2 ms |
| The first seconds of the peak: median and p99 of a reconnect | Not reported | 87 to 100 ms, 195 to 298 ms, in two seconds of about 180 each |
| Cores a relay in those | | 0.36 |
| Two relays with stolen CPU shed their devices | Collapse in the second second | A median of 2 to 3 s for 15 s, then recovery |
| 30% of the devices return | | Median 13 s, p99 37 s |
| Four relays killed and two starved at once | | Collapse |

## What each run changed

| Finding | Change | Shown on many machines |
| --- | --- | --- |
| A device without a `Welcome` left after 0.75 s, and each further relay spent a handshake on it | The gateway says `Queued` | With [cheaper reads](reconnect-cost.md), unpaced first connections no longer collapse |
| A slow relay sent all of its devices away at once | [Gradual shedding](metastability.md) | Yes: at most 43 sessions a second at the start of the peak, where there were 290 |
| Two homes that fail together block 3% to 5% of the feeds, and so one feed of most devices. All of those changed their gateway every few seconds | A stalled device asks its gateway, which tells it to stay if no other would do better | Partly: at most 35 sessions a second with 20 relays killed in turn, where there were 650. They did not fail together |
| Without any load, gateways moved 4 million channels off slow homes every 32 s, which made more homes slow | Only channels in the foreground move, and rarely | No |
| Restarted relays never caught up in a saturated fleet | Their catch-up needs no idle time | No |
| One starved VM set the pace of the upload | It ends with two receipts, and `--lagging-relay-timeout-s` | No |

We first guessed that pushes of sponsors made the upload slow with 200 relays. The fleet's counters did not show that. Replacing the starved VM saved little, since its empty relays refilled at 10,000 entries a second, and the next starved one then decided.

## What stands in the way

1. **Writes between relays.** A post reaches about 18 gateways with a follower in the foreground, and a reconnect about 60 relays, each with a write of its own. Fewer links in use would make those writes share packets:
   a device could choose its gateway among its feeds' homes, or gateways could send through one relay of each zone.
2. **Verdicts of slowness in a noisy fleet.** Between 29% and 80% of the relays called themselves slow, and a view changed every three seconds without any fault.
3. **Work for each view.** With a tenth down, background work had 24% of the thread, and evaluating waiting reads 11%.
4. **The machines.** The next run should use about 50 VMs of eight cores for the relays, since the network's delay grows with their number, and should first drop those that lose much CPU time.
   With `--people-per-process 4000`, each emulated device has five files for its attempts.

## The next questions

One machine cannot give 40 relays their load of 10,000 devices each, so these needed a fleet of VMs. [Four runs of a fifth](city-rehearsals.md) and [a second whole city](city-release.md) answer them.

1. With the changes that no run has had, does a fleet at its peak recover from a tenth of its relays failing, a lost zone, a carrier's return and a partition?
2. Do VMs of eight cores with four relays each delay packets less than twice as many small ones?
3. What are the whole city's latencies and CPU time on the release's code?
4. A fifth of the city did not recover from a lost zone. Does it with the [changes to recovery](recovery.md)?
