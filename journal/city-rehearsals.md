# Four runs of a fifth of the city

The [first whole city](city-time.md) collapsed on machines that could not carry its packets. Before the next one, we ran 40 relays with the same load on each: 400,000 emulated devices,
400 real ones, 1,000 posts and 200 reconnects a second, 40 ms away. Each column is **one run**, and the builds differ in many changes, so no gain here is separated.

## Which machines

We expected fewer and larger VMs to delay packets less, since the delay had grown with their number. That was wrong. Each VM's packets pass through one thread, which carries about 40,000 a second and drops the rest.

| | Four relays on each VM of eight cores | One on each VM of two cores |
| --- | --- | --- |
| Packets that a relay's VM dropped | 7% to 11% | About 0.1% or less |
| The first connection of all devices, at 14d27f38 | 206 s. Half of all connections between relays timed out | 39 s |
| 30% of the devices return | Over half had no gateway after 50 s | p99 of 9.6 s |

The first layout was still useful. A volunteer's uplink drops packets too, and the run showed [how the fleet multiplied that](recovery.md#the-problem). We stopped it early, and used the second from then on.
The VMs refuse more than 20,000 open files a process, so a relay there took at most 13,856 connections, and 16,416 from 4a2b3881 on.

## The builds

Times are the emulated devices' median and p99 from reconnect to current, unless a row says otherwise.

| | 14d27f38 | 7dbadef9 | 8f39ae2c |
| --- | --- | --- | --- |
| No fault | 82, 217 ms | 82, 222 ms | 78, 171 ms |
| Saved, no fault | 57, 118 ms | 57, 116 ms | 57, 102 ms |
| Cores a relay, no fault | 0.39 | 0.37 | 0.38 |
| One relay killed: its devices | 2.6, 4.3 s | 1.8, 3.8 s | 1.8, 3.6 s |
| The carrier's devices | 4.5, 9.6 s | 4.5, 9.4 s | Not run |
| Four relays killed 7 s apart, and two starved | 0.36, 69 s | 0.25, 75 s | 0.40, 49 s |
| Those are included again after | Over 80 s | 24 s | 20 s |
| Eight relays killed: their devices | 68 s, infinite | 58 s, infinite | 21, 31 s |
| A partition of 20 s: real devices converged after | Never | Never | 17 s |
| The benchmark's own check | Failed | Failed | Passed |

**The last run had an easier fault.** Faults take their relays in the order of their flags. In the first two runs, seven relays had gone to earlier faults, so the eight spanned two zones, and some feeds lost
two homes at once. In the third they were one zone, and failed first. We had read the first two as the loss of a zone, and looked for a reason why feeds with two homes left would wait.
The second build also had a [livelock](recovery.md#copies) from the return of the four relays on.

With four of 40 relays down, about 1% of the reconnects waited until they returned. By our count that many devices have a feed whose three homes all died within 21 s, before a substitute had its copy. We did not trace those feeds.

In the last run, devices in the background converged 54 s after the partition. The history checker found no violation except that two real devices had not converged after 10 s.

## Two errors of the generator

- It excused every false `is_current` if a run had any fault of a relay, a rule from before the fleet log. It now excuses only those from the start of a partition until 10 s after it. The two runs with that rule had 194 and 715, all within 8 s of the healing.
- A device that never finished its reconnect counted all of its missed posts as live deliveries that never came. That made the p99 of deliveries infinite in healthy phases of a run that later failed.
