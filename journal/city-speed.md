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
