# The baseline

Commit `812863b` is the first on which `tangle-lab bench city` passes. Later versions are compared with it.

Default workload: 5 relays, 100 devices, 750 feeds, 100 posts/s (3,765 deliveries/s), 30 s, 159 reconnects. All
112,957 deliveries arrived in each run. One run each, on a 32-core VM that other builds and tests shared (load average
20 to 35), so the tails are pessimistic. Latencies are p50 / p99 / maximum in ms.

| Flags | Reconnect to current | Publish to saved | Publish to shown | Deliveries per relay CPU-s |
| --- | --- | --- | --- | --- |
| none | 25 / 80 / 106 | 13 / 52 / 78 | 17 / 55 / 110 | 7,539 |
| `--round-trip-ms 40` | 179 / 222 / 224 | 51 / 78 / 98 | 55 / 83 / 113 | 8,687 |
| `--races-per-second 2 --fault kill:5:6:1 --fault freeze:14:6:1 --fault wipe:23:2:1` | 41 / 1,978 / 1,989 | 20 / 1,477 / 3,133 | 22 / 1,718 / 3,125 | 7,120 |

Without flags, the relays used 15.0 CPU-seconds and at most 28 MB each. The devices used 95.8 CPU-seconds, which is
0.85 ms a delivery, and 22 MB each. With 20 devices to a relay, a relay's cost is that of storing, signing and waking
up, not of fan-out.

## Against `b1a9777`

`tangle-lab bench city --json --round-trip-ms 40 --duration-s 15`, three alternating runs on a quiet 32-vCPU AMD EPYC
VM. Median (range). All six runs were correct, with 56,107 deliveries each. With 71 reconnects, their p99 is the maximum.

| | `812863b` | `b1a9777` |
| --- | --- | --- |
| Reconnect to current, p50, ms | 177 (177–179) | 179 (177–179) |
| p99 | 200 (190–220) | 214 (214–221) |
| Publish to saved, p50, ms | 48.2 (47.7–48.2) | 50.3 (49.8–50.9) |
| p99 | 58.6 (57.3–59.2) | 61.8 (59.8–63.9) |
| Maximum | 62 (62–79) | 76 (65–80) |
| Publish to shown, p50, ms | 52.0 (51.4–52.0) | 52.0 (50.9–52.0) |
| p99 | 62.5 (61.8–64.6) | 61.8 (61.8–64.6) |
| Maximum | 71 (71–80) | 77 (71–80) |
| Deliveries per relay CPU-s | 11,362 (11,158–11,622) | 11,048 (10,792–11,671) |
| Device CPU per delivery, ms | 0.69 (0.67–0.69) | 0.63 (0.62–0.65) |
| Mean peak RSS of a device, MB | 20.9 | 25.3 (25.2–25.3) |

The only gain outside the baseline's range is 8% of a device's CPU. Saving is 2 to 3 ms slower, and a loaded device
uses 4 MB more. We did not bisect either. Nothing else moved: at this size the latencies are mostly round trips, and the
work since the baseline went into faults, backlogs, large stores and saturated relays, which this workload lacks.
The comparison precedes the smaller binary of `9fca7dd`.

## Open: fan-out under overload

At builds from `fab182b` to `9569cb3`, on an 8-core microVM, `bench fanout` gave 917,000 and 1,792,000 deliveries per
CPU-second at offered rates of 1 and 2 million a second. At `cfa40eb`, on the 32-vCPU VM, the first gives 422,000
(366,000–451,000), and at `bb9f537` and `bee7c80` the second did not finish: connections drop and return repeatedly. The machines
differ, and we have not bisected, so this may or may not be a regression.
