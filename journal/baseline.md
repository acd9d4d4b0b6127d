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
