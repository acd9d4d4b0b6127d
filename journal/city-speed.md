# The city after the fixes of overload and completeness

## The questions

One machine cannot give 40 relays their load of 10,000 devices each, so these need a fleet of VMs.

1. With 40 relays: where does the time of 8695c04b go, when healthy, with a tenth down and 5% starved, at a carrier's return, and after a lost zone and a partition?
2. With 200 relays: what are the latencies and the CPU time after the work on speed? Does the fleet recover from each fault, and can the saved posts be read back?

## Forty relays before the work on speed

**One run** of 8695c04b. Each relay had a VM of four cores, and 400,000 emulated devices and 400 real ones had 20 more, 40 ms away. A tunnel on the same cores carried all packets.
Other guests took a mean of 18% of the relays' CPU time, and 54% to 65% on five VMs. The shares are those of a relay's main thread, from `summarize_samples.py`, and the limits are
[those of the first run](city-time.md#the-whole-city), with four cores for the upload.

| Phase | Limit | Half / 90% / last | Thread runs | Waits for a core | For the disk | For input | Cores a relay, and the kernel's share | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Upload of 6.7 million entries to each relay | 22 s | 167 / 187 / 227 s | 77% | 6% | 0% | 17% | 1.39, 15% | A slower machine: 42% of its CPU time was stolen |
| Connecting 10,000 devices to each | 5 s | 28 / 28 / 28 s | 70% | 6% | 0% | 24% | 0.80, 19% | Waiting for others: every session needs most relays |
| The peak, without a fault | 0.06 cores | | 39% | 5% | 0% | 55% | 0.45, 35% | |
| A tenth down and 5% starved | | | 56% | 7% | 0% | 37% | 0.68, 28% | |
| A zone is lost, the first 20 s | | | 83% | 5% | 0% | 12% | 0.90, 20% | |

| Request | Limit | Median | p99 | Why the last were last |
| --- | --- | --- | --- | --- |
| Reconnect, no fault | 82 ms | 121 ms | 1,525 ms | Slower machines. Up to six relays called themselves slow, and each verdict moved channels |
| Reconnect, a tenth down and 5% starved | 82 ms | 183 ms | 62 s | A fault: about 15% waited for the faults' end, about as many as have a feed with all homes among those six relays |
| Saved, in the same phase | 41 ms | 75 ms | 6.8 s | |
| Shown, in the same phase | 41 ms | 67 ms | 407 ms | |
| A carrier's 120,000 devices | | 1.3 s | 7.2 s | Busy threads |
| A lost zone's devices | | 9.8 s | 19 s | Busy threads: 2.4 million channels of those devices open, and as many of the dead homes |

The fleet recovered from every fault, and the history's check found no violation and read the saved posts back. The benchmark's own check failed: 1,343 subscriptions were not current 70 s after the partition.

So completeness for each tangle did not move the first number, although we had expected that. What the run asks for, in order:

1. **Copies of a tangle's last copy are too slow.** Two dead homes share 0.47% of the tangles, which is 17,000 entries for each relay that can receive them, or under 1 s of its upload rate.
   The copies ran at 2,800 entries a second a relay, for 80 s.
2. **Slow relays** set the p99 even without a fault.
3. **Opening a channel** bounds a lost zone. The handshakes had 7% of that profile, and hash tables the most.

## Forty relays with faster copies

**One run** of fd626e23, which adds [the last copies](last-copies.md) and a first [exclusion of starved relays](starved-relays.md), on other VMs of the same kind. Their stolen CPU time was about 15%.

| Median and p99 | 8695c04b | fd626e23 |
| --- | --- | --- |
| Reconnect, no fault | 121, 1,525 ms | 106, 444 ms |
| Reconnect, in the 14 s after the fourth death | 171 ms, 69 s | 175 ms, 2.5 s |
| Reconnect, with two starved relays too | 183 ms, 62 s | 294 ms, 61 s |
| A lost zone's devices | 9.8, 19 s | 8.3, 17 s |
| Real devices converge after the partition | 16.7 s | 9.5 s |

The second row is the gain of the copies. The others are within what the machines vary. Our first reading of the third row was wrong: we had blamed feeds with all three homes among the six relays.
The starved relays' samples showed one iteration of the loop in 2 to 4 s, and the same view for 55 s, while their heartbeats went on. A tangle with both as homes waits until one of them
adopts the view, and 14% of the devices have such a tangle. One machine had not shown that, since its starved relay had a tenth of the devices.

The history's check again found no violation. The benchmark's own failed, with 315 subscriptions that were not current and 2 incomplete operations at the end. Both are probably moves that were
in flight at its last sample. That is not traced, and [the drain has changed](changed-checks.md) since.

## The whole city

**One run** of 9ceb4f7b. [Performance](../docs/performance.md#the-whole-city) has its machines and latencies. [The run before](city-release.md) had older code, two cores for each relay,
more stolen CPU time and less time between the faults, so the gains over it are not separated. Unlike that one, this fleet recovered from every fault.

| Phase | Limit | Half / 90% / last | Thread runs | Waits for a core | For the disk | For input | Cores a relay, and the kernel's share | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Upload of 6.6 million entries to each relay | 22 s | 305 / 313 / 485 s | 79% | 11% | 0% | 9% | 1.60, 14% | A slower machine: 38% of its CPU time was stolen |
| Connecting 10,000 devices to each | 5 s | 29 / 29 / 33 s | 77% | 11% | 0% | 12% | 0.92, 20% | A slower machine: 42% |
| The peak, its first minute | 0.06 cores | | 44% | 7% | 0% | 49% | 0.51, 35% | |
| The peak, after the tenth's return | 0.06 cores | | 35% | 4% | 0% | 60% | 0.39, 32% | Up to 17 relays called themselves slow |
| A tenth down and 5% starved | 82 ms | Median 373 ms, p99 66 s | 70% | 10% | 0% | 20% | 0.89, 25% | A fault: see below |
| A carrier's 600,000 devices return | 10 s of arrivals | Median 2.7 s, p99 9.5 s, last 30 s | 52% | 5% | 0% | 42% | 0.60, 26% | Not traced. The shares are those of 38 s, and the threads ran 71% of the first 12 |
| A zone is lost, the first 24 s | 3 s | Median 13 s, p99 21 s, last 31 s | 85% | 8% | 0% | 7% | 0.94, 22% | Busy threads. The devices had a gateway within 9 s, and then waited for their channels |
| The 49 s after the partition | 10 s | Background: median 11 s, p99 47 s, last 56 s | 64% | 9% | 0% | 27% | 0.74, 27% | 27 relays were still excluded after 11 s. The smaller side's gateways then reopened their channels |

## Each change's gain

Changes landed too close together for a run of the fleet after each. Their own entries have what was measured alone.

| Change | Gain | Measured on |
| --- | --- | --- |
| [Last copies](last-copies.md) | The p99 of a reconnect after four deaths, from 69 s to 2.5 s | 40 relays, one run each |
| [Starved relays](starved-relays.md) | With two dead and one starved, the median from 227 to 9 ms, and the p99 of saves from 539 to 74 ms. The p99 of reconnects rose from 759 to 968 ms | 20 relays on one machine, all changes together |
| [Votes under delay](delayed-reads.md) | The same frames at 0 and 1 s of delay, where there were 12% more | Virtual time |
| [Sessions](session-cost.md) | 12% more reconnects a second, within the noise | One relay |
| [Uploads](ingest.md) | From 42,000 to 62,000 posts a second | One relay |
| [Deliveries](delivery-cost.md) | 8% at the city's rates in one pair of runs, and none in a small fleet | One machine |

## What stands in the way

1. **Two homes that starve together.** 13,071 of 66,000 reconnects waited for the fault's end. Ten relays of 200 are two homes of 0.75% of the tangles, so of one tangle on 20% of the devices.
   Such a tangle's third home is complete only once one of the two has adopted the view that excludes it and has sent its listing. All ten starved relays took over 35 s to adopt
   a view that excluded all of them, three never did, and dropping their devices took 35 to 55 s. We did not trace single feeds.
   `a_feed_is_current_after_two_homes_vanish_together` is the same wait on one machine. A starved relay must read the log's messages before its other input, for example from a connection of their own.
   Without the starved relays, the same fleet had a p99 of 796 ms.
2. **Noisy machines.** Without a fault, the p99 of a single second was 154 ms at best, and 247 to 539 ms in the median second. A reconnect waits for the slowest of about 60 relays.
   Relays that called themselves slow shed up to 2,000 devices a second, and the frames between relays then doubled.
3. **The cost of opening a channel,** on one thread. A lost zone reopens about 22 million channels, and the threads ran 85% of the time. [Prefetching](session-cost.md) did not change that by much.
   Nearly half of those channels belong to devices that have lost only a home.
4. **The first seconds of a starvation.** Detection takes 3 to 5 s, which is over 1% of any short phase.
5. **CPU time and memory.** The profile is flat, and a relay's [live data alone](delivery-cost.md#memory) has 300 MB.

`partition_collapses_loaded_fleet` reproduces the late convergence after the partition, and `healed_partition_leaves_false_current` the false `is_current`, although only now and then.
