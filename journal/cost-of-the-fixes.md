# What the fixes since 7edd28b cost

Three alternating runs of each commit on an otherwise idle machine: median (range).

```sh
tangle-lab bench city --json --round-trip-ms 40 --duration-s 15
tangle-lab bench ingest --json --core-counts 1,8 --post-count 150000
```

| | 7edd28b | c1b6b82 |
| --- | --- | --- |
| City: reconnect p99, ms | 129.6 (129.6 to 132.6) | 127.8 (127.4 to 136.8) |
| City: shown p99, ms | 83.7 (78.5 to 86.5) | 81.9 (79.3 to 84.6) |
| City: deliveries for each CPU-second of a relay | 7,474 (7,385 to 8,640) | 7,616 (7,232 to 7,885) |
| City: the devices' CPU time, s | 54.2 (51.1 to 54.4) | 54.6 (53.8 to 56.0) |
| City: a device's peak RSS, MB | 31.9 (31.9 to 32.1) | 34.2 (34.1 to 34.2) |
| City: a relay's peak RSS, MB | 62.2 (61.2 to 65.4) | 69.0 (67.4 to 71.4) |
| Zipf ingest: CPU time for each post, µs | 27.6 (27.0 to 28.1) | 28.3 (28.1 to 29.1) |
| Zipf ingest on 8 cores, thousand posts/s | 122 (112 to 122) | 104 (94 to 118) |

An earlier ingest run on a busy host gave 34.1 and 38.8 µs, and 84 and 81 thousand posts/s, with ranges of up to a factor of two.

The same city run at 3ac747a:

| | 7edd28b | 3ac747a |
| --- | --- | --- |
| Reconnect p99, ms | 130.5 (126.9 to 133.9) | 129.2 (126.8 to 133.7) |
| Saved p99, ms | 66.0 (63.9 to 68.1) | 71.9 (63.2 to 98.5) |
| Shown p99, ms | 80.2 (75.1 to 80.2) | 85.5 (81.9 to 113.4) |
| Deliveries for each CPU-second of a relay | 7,840 (7,658 to 8,149) | 7,327 (7,269 to 7,534) |
| The devices' CPU time, s | 52.8 (52.0 to 54.0) | 60.5 (59.1 to 60.8) |
| A device's peak RSS, MB | 32.0 (32.0 to 32.0) | 34.5 (34.4 to 34.5) |
| A relay's peak RSS, MB | 66.2 (64.5 to 66.5) | 67.2 (63.0 to 69.8) |

The run with the highest latencies also waited longest for the host's CPUs. We did not profile the devices' extra CPU time. The
likeliest cause is the write for each batch of events in [rejoin_skips_post_events](bugs/rejoin-skips-post-events.md).

And at 3cfa422, which adds a second sync and a small write to each commit of own posts:

| | 7edd28b | 3cfa422 |
| --- | --- | --- |
| Reconnect p99, ms | 130.0 (129.5 to 140.0) | 133.7 (130.1 to 133.8) |
| Saved p99, ms | 65.3 (64.5 to 65.3) | 66.7 (64.5 to 68.9) |
| Shown p99, ms | 81.9 (76.8 to 84.6) | 81.9 (79.3 to 83.7) |
| Deliveries for each CPU-second of a relay | 8,149 (7,975 to 8,149) | 7,775 (7,504 to 7,818) |
| The devices' CPU time, s | 52.3 (51.9 to 52.7) | 59.9 (59.3 to 60.5) |
| A device's peak RSS, MB | 32.0 (32.0 to 32.0) | 34.6 (34.6 to 34.7) |
| A relay's peak RSS, MB | 63.5 (63.3 to 63.6) | 66.0 (61.0 to 69.9) |

And at 025a62e:

| | 7edd28b | 025a62e |
| --- | --- | --- |
| Reconnect p99, ms | 128.4 (126.3 to 130.2) | 131.0 (124.1 to 133.9) |
| Saved p99, ms | 63.9 (61.2 to 63.9) | 64.6 (63.9 to 65.3) |
| Shown p99, ms | 78.5 (77.6 to 82.8) | 80.2 (80.2 to 82.8) |
| Deliveries for each CPU-second of a relay | 8,457 (7,775 to 8,694) | 8,043 (7,711 to 8,221) |
| The devices' CPU time, s | 51.0 (50.7 to 53.2) | 58.4 (57.8 to 59.2) |
| A device's peak RSS, MB | 32.0 (32.0 to 32.0) | 34.8 (34.8 to 34.8) |
| A relay's peak RSS, MB | 64.1 (62.6 to 64.8) | 65.6 (64.1 to 66.7) |

Each bug's file has the costs in availability and traffic.
