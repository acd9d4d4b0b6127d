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

## Against `a91b1c5`

`tangle-lab bench city --json --round-trip-ms 40 --duration-s 20`, three alternating runs on a 32-vCPU AMD EPYC VM with
no other work. Median (range). All six runs were correct, with 76,607 deliveries and 101 reconnects each.

| | `812863b` | `a91b1c5` |
| --- | --- | --- |
| Reconnect to current, p50, ms | 179 (177–183) | 177 (175–183) |
| p99 | 193 (191–1,957) | 186 (185–321) |
| Maximum | 233 (212–1,977) | 210 (186–370) |
| Publish to saved, p50, ms | 48.2 (48.2–48.7) | 47.2 (47.2–50.9) |
| p99 | 57.9 (56.7–1,576) | 56.7 (56.1–117) |
| Maximum | 64 (63–1,934) | 64 (60–146) |
| Publish to shown, p50, ms | 52.0 (51.4–52.6) | 50.3 (49.8–54.9) |
| p99 | 61.8 (61.8–1,610) | 57.9 (57.3–113) |
| Maximum | 92 (70–2,044) | 74 (65–170) |
| Deliveries per relay CPU-s | 11,599 (9,219–11,704) | 12,295 (10,441–12,658) |
| CPU of all devices, s | 51.7 (51.7–67.6) | 35.6 (35.5–47.1) |
| Mean peak RSS of a device, MB | 21.3 | 18.2 (18.1–18.4) |

Devices use 31% less CPU and 15% less memory, and those ranges do not overlap. Six more medians are gains outside the
baseline's range, but with overlapping ranges: deliveries per relay CPU-second (6%), the p99 and maximum of reconnecting
(7 and 24 ms), the p50 of saving (1 ms), and the p50 and p99 of showing (2 and 4 ms). No median is a loss.

The third run of each commit was the slowest. In it the vCPUs waited for the host's CPUs for 5 s (`812863b`) and 42 s
(`a91b1c5`), against at most 1.5 s in the others. That run of `a91b1c5` missed the 100 ms target for saving.

Each commit ran its own `tangle-lab`, and the benchmark's setup differs between them: for example, `8e3f164` bootstraps
the relays, and `bf8faf3` opens the event streams before the load. Part of a difference may therefore come from the benchmark.
