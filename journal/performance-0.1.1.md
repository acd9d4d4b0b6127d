# Performance of version 0.1.1

These runs predate store format 2 and protocol 3. [performance.md](../docs/performance.md) has the present figures.

The targets are those of a city: 2 million people with 8 million devices, 200 relays and 5,000 posts/s. The largest
run had 200 relays and 40,000 devices on 1,000 machines. [Beyond that](#extrapolation-to-8-million-devices) is arithmetic.

Build with `cargo build --release --workspace`. `bench` below stands for `target/release/tangle-lab bench`. Bodies have
200 bytes. A figure with a range is the median of three runs; any other is from one run. The hardware is:

| Name | Hardware |
| --- | --- |
| Quiet | A 32-vCPU AMD EPYC VM with no other work. Some benchmarks ran side by side, on 6 to 14 separate cores each |
| Busy | A VM of the same size, shared with builds and tests. Its times are indicative |
| Node | An 8-core AMD EPYC microVM |
| Fleet | AMD EPYC microVMs with 4 GB a core: two cores for a relay, and one for 50 device processes. Their speeds vary up to 2x. They also run their network tunnels, which cost a relay machine about four times what the relay does |

## The main job

The round trip between devices and relays is 40 ms. [bench-city.md](../docs/development/bench-city.md) defines the workload and the fields.

| p99 | Target | 5 relays, 100 devices (quiet) | 20 relays, 4,000 devices (fleet) | 200 relays, 40,000 devices (fleet) |
| --- | --- | --- | --- | --- |
| Reconnect to current | 500 ms | 186 ms (185–321) | 282 ms | 420 ms |
| Publish to saved | 100 ms | 57 ms (56–117), **missed** once | 125 ms, **missed** | 102 ms, **missed** |
| Publish to shown | 150 ms | 58 ms (57–113) | 149 ms | 132 ms |

The quiet column is `bench city --round-trip-ms 40 --duration-s 20`. The fleet columns are the 34 s before the first
disturbance of the run below, and of the same run at a tenth of its size. They include the queueing of 50 devices on each
core. The medians with 200 relays were 179, 57 and 62 ms.

### On 1,000 machines

Each machine ran this at 7c0985f. The [report](../benchmarks/plots/city-1000.json) has every figure.

```sh
bench city host ... --devices 40000 --feeds 300000 --posts-per-second 5000 --zipf-exponent 0.7 --online-s 35 --offline-s 5 \
  --races-per-second 20 --duration-s 150 --drain-timeout-s 16 --history-kb 35 --keepalive-interval-s 10 \
  --stolen-laptops 9 --stolen-posts 5000 --revocation-s 35 --backlog-posts 40000 --backlog-return-s 130 \
  --fault kill:51:6:10 --fault wipe:51:6:1 --fault freeze:71:8:10 --fault partition:94:12:0.2
```

That is 230,000 deliveries and 1,000 reconnects a second, and 1,707 threads of 50 to 2,000 writers. The keepalives hold
the machines' tunnels open; a real network needs none.

![p99 latencies and CPU use for each second of the run](../docs/images/city-1000-timeline.svg)

| Disturbance | p99 to reconnect / saved / shown (target 5 s) | The same, maximum | Converged after its end (target 10 s) |
| --- | --- | --- | --- |
| 10 relays killed and one wiped, for 6 s | 0.66 / 0.24 / 0.22 s | 7.6 / 1.3 / 0.8 s | 1.4 s |
| 10 relays frozen for 8 s | 2.0 / 0.37 / 0.81 s | 9.0 / 3.1 / 3.0 s | 1.3 s |
| A fifth of the machines cut off for 12 s | Until it heals | | 5.1 s |
| A 40,000-post backlog reaches its 48 followers | 0.30 / 0.11 / 0.13 s | See below | 5.5 s |

The two reconnect maxima **miss** 5 s. With 5% of the relays down, about 40 feeds have no home, and their followers
cannot be current until one returns; we did not confirm that those were the slow ones.

| Measure | Target | Result |
| --- | --- | --- |
| Deliveries lost, repeated or altered; unequal digests | 0 | 0 in 37.5 million |
| Violations in the [checker](../docs/specification/promises.md), for 230 feeds with 2,295 followers | 0 | 4 of 28,287 convergence assertions, **missed**; none in the other 14 checks |
| Nine stolen laptops refuse to post after their revocation, or their return | | 0.14 to 0.41 s. None showed a later post |
| A relay's CPU per delivery, 200 relays over 20 | 1.3x | 1.13x: 138 and 122 µs, with the posts and reconnects |
| A relay's peak RSS | | 262 MB mean, 375 MB maximum |

The four violations are timeline reads that did not finish in time, on three machines. Each of those stalled for about
20 s, the load generator included, which also sets the run's maximum latencies. We suspect their hosts, and have no proof.
Their devices were current at the end. The run with 20 relays had no violation. It converged in 1.9 s after its
partition, and took 17.5 s for the backlog, a **miss**: there, some followers shared a core.

With two cores for 50 devices, a twentieth of the run (10 relays, `--seed 2`, at ca4456e) met every target: a p99 of 203,
75 and 98 ms, convergence in 1.4 s after the partition and 3.4 s for the backlog, and no violation.

### A partition of ten minutes

Twenty relays and 4,000 devices ran a tenth of that load at fa0e2af, while a fifth of the machines were cut off for 600 s. Each device
behind the cut then lacked about 2,600 posts. Each run completed all of its 14 million deliveries.

| Cores for 50 devices, behind the cut / elsewhere | Cores for a relay | Converged (target 10 s) | Violations in the checker |
| --- | --- | --- | --- |
| 1 / 1 | 2 | 39 s, **missed**. The device machines behind the cut were saturated for over 20 s | 113, all of convergence |
| 8 / 2 | 4 behind the cut, 2 elsewhere | 9.9 s, with no margin | 0 |

### Saturation

Four relays with 1,000 devices each ran at fa0e2af on the fleet, with `--rate-step` every 12 s. The peak is 25 posts/s
for each relay. Every post arrived at every rate.

![p99 latencies and CPU use against the post rate](../docs/images/city-saturation-load.svg)

| Posts, as a multiple of the peak | Deliveries/s for each relay | p99 to reconnect / saved / shown | A relay's share of a core | Its machine's CPU |
| --- | --- | --- | --- | --- |
| 1x | 1,100 | 193 / 94 / 125 ms | 0.16 | 34% |
| 5x | 5,500 | 297 / 145 / 199 ms | 0.39 | 66% |
| 10x (the target) | 10,200 | 779 / 377 / 339 ms, **missed** | 0.46 | 79% |
| 20x | 20,600 | 3,363 / 1,414 / 1,399 ms | 0.57 | 85% |

The machines saturate between 10x and 15x, mostly with their tunnels, and so do the busiest device machines. The next
section loads a relay without those.

### One relay's full share

`bench share --duration-s 10 --posts-per-s N` (quiet, loopback) gives one relay core 10,000 connections with 30 feeds
each, 70,000 feeds and identity logs, and 200 deliveries a post. With one relay, a post needs one receipt.

![Latency against load on one relay core](../docs/images/latency-by-load.svg)

| Load | Deliveries/s | Delivered, p50 / p99 | Share of the core | Peak RSS | p99 on the busy machine |
| --- | --- | --- | --- | --- | --- |
| The peak, N = 25 | 5,000 | 5 / 13–18 ms | 0.22 | 771–781 MB | 31 ms (31–49) |
| 4x | 20,000 | 4 / 11–24 ms | 0.49–0.51 | 809–811 MB | 122 ms (52–173) |
| 10x (the target) | 50,000 | 14–16 / 67–151 ms | 0.96 | 816–824 MB | 331 ms (297–377) |

The quiet figures are the two runs that the plot averages; a third timed out while the VM waited for its host's CPUs.
The core saturates at about ten times the peak, and every post arrives. The 150 ms target there has **no margin**: one
quiet run missed it by 1 ms, and all busy runs missed it. Most of the CPU is the kernel's TCP, on loopback including the
receiver's side. A reconnect with 30 feeds costs the relay 0.5 ms, and the relay restarts in 0.25 s.

| Command | Measure | Target | Result | Hardware |
| --- | --- | --- | --- | --- |
| `bench share --relay-count 5 --feed-count 30000 --duration-s 6 --fault kill` | 10,000 devices are current again | 5 s | 2.2 s (1.9–2.3) | Quiet |
| The same with `--fault freeze` | | 5 s | 3.0 s (3.0–3.3) | Quiet |
| `bench share --duration-s 10 --flood-posts-per-s 2000` | Other feeds' p99, while 1,000 followers of the flood stop reading | 150 ms | 31 and 180 ms, **missed** once | Quiet, two runs |
| | Peak RSS | 1 GB | 871 and 926 MB | Quiet, two runs |
| `bench outage --outage-s 600` | Convergence after a partition / a one-way cut / a blackout | 10 s | 0.6 / 0.8 / 1.3 s | Busy |

## One machine

| Command | Measure | Target | Result | Hardware |
| --- | --- | --- | --- | --- |
| `bench reconnect` | p99 with 1,000 missed posts, over a bare TLS download | 1.5x | 1.20x (1.19–1.22): 156 ms against 130 | Quiet |
| `bench ingest --core-counts 1,8` | CPU over batch verification, Zipf over 10,000 feeds | 1.5x | 1.62x (1.57–1.80): 21.6 µs against 13.0, **missed** | Quiet |
| | The same, one hot feed | 1.5x | 1.22x (1.13–1.31): 16.2 µs against 12.7 | Quiet |
| | 8 cores over one, Zipf | 6x | 3.3x (3.2–3.4): 150,000 posts/s (149,000–154,000), **missed** | Quiet |
| | The same, one hot feed | 6x | 5.8x (5.6–6.1): 367,000 posts/s (346,000–370,000), **missed** | Quiet |
| | The same, verification alone | | 7.0x (5.9–7.3) | Quiet |
| `bench fanout --deliveries-per-s 2000000 --duration-s 5` | Deliveries per CPU-second, over one TLS write each | 8x | 27x (25–30): 1.29 million (1.26–1.43), overloaded, with a p99 of 3.4 s | Quiet |
| | The same, sparse traffic | 0.7x | 1.04x (1.04–1.12): 48,800 (47,400–58,100) | Quiet |
| | Delay added by coalescing | 5 ms | Means of 1.4 to 3.0 ms; none of 4,400 held writes over 5 ms | Busy |
| `bench backlog --only relays` | 40,000 offline posts saved and shown | | 0.61 s (0.58–0.66) | Quiet |
| `bench backlog --only cpu` | Authorization over verification | | 4.1% (3.9–4.2) | Quiet |
| `bench failover` | Refilling a wiped home with 1,000 posts | 3 s | 0.13 s | Busy |
| `bench adversarial` | The longest step of linking an identity log of 100,000 posts, without storing it | | 65 ms (59–74) | Busy |
| `bench reopen` | Opening a million-post feed after a crash | | 0.76 s (0.75–0.86), 160 bytes of memory a post | Quiet |
| | The part of that which delays other feeds, after the store is open | | 0.05 ms (0.05–0.06) | Busy |
| | Its newest page / an older page at p50 | | 0.5 ms (0.5–0.8) / 0.26 ms (0.26–0.27) | Quiet |
| `bench new-device --core-counts 8 --round-trips-ms 0` | Downloading a million posts on 8 cores, over the slowest floor (verification) | 1.5x | 1.78x (1.55–1.96): 3.1 s, **missed** | Quiet |
| | Its peak RSS | 256 MB | 241 MB (240–241) | Quiet |
| `bench new-device --core-counts 8 --round-trips-ms 0` | Live p50 / p99 in another feed during that download; 5 / 6 ms when idle | No delay | 24 / 60 ms (p99 54–166), **missed** | Quiet |
| | The same while the device uploads 200,000 posts | No delay | 29 / 99 ms (p99 85–158), **missed** | Quiet |
| `bench new-device --core-counts 4 --round-trips-ms 40 --megabits-per-s 100 --post-count 400000` | The same during a download at 1.09x the link's time; 46 / 48 ms when idle | No delay | 61 / 84 ms (p99 83–96), **missed** | Quiet |
| | The same during the upload | No delay | 65 / 166 ms (p99 140–170), **missed** | Quiet |
| `bench frontier`, also with `--branches 8000` | Summary bytes for equal feeds | 100 | 56 | Any |
| | From a difference of 100, the worst summary over negentropy's; if scattered | 0.5x; 0.1x | 0.47x; 0.02x; 0.17x with forked keys. At most 2 round trips | Any |
| | Bytes beyond the body of a post in a backlog of 100 or more | 110 | At most 95. A post sent alone takes up to 284 | Any |
| | CPU a side for a difference of 1 | 5 ms | At most 2.0 ms; 3.0 ms with 8,000 branches | Busy |
| `bench frontier --filter 100/` | The same for 100, in the median and the slowest of 29 cases | 5 ms | 2.6 and 5.4 ms (5.4–6.3), **missed** in 1 to 3 cases | Quiet |
| | With 8,000 branches | 5 ms | 4.3 and 9.5 ms (7.6–13.1), **missed** in 10 to 16 cases. Finding the difference takes at most 4.8 ms (4.4–9.7) | Quiet |
| `bench city --relays 4 --devices 50 --feeds 375 --posts-per-second 20 --zipf-exponent 0.7 --online-s 35 --offline-s 5 --duration-s 25 --round-trip-ms 40`, all daemons on one core | A device's CPU for a delivery, with its posts and reconnects | | 599 µs (592–624); p99 of 92 ms to saved and 105 ms to shown | Quiet |
| `bench city --relays 2 --devices 6 --feeds 45 --posts-per-second 0 --offline-s 0` | An idle device's peak RSS | 15 MB | 13.4 MB (13.3–13.5), about 4 MB of it private; 16.1 MB under the load of the previous row | Quiet |
| The same with `--relays 5 --devices 50 --feeds 375` | An idle device's share of a core | 0.1% | 0.02% | Busy |
| `bench disk-use --post-count 6000` | Bytes on disk beyond the body | 200 | 111 in batches; singly, 143 on a follower, 147 on a relay and 150 on the author | Busy |

### Commands on a large store

`bench operations` (busy, medians of three) uses a store with a million posts and 2,000 feeds. The target is that no
time grows with the store. It is **missed** by commands without a daemon, and by the operations that must visit every
feed: lists, prefix searches and key revocations.

| Operation | Small store | Large store |
| --- | --- | --- |
| API calls, but for the next two rows | At most 6 ms | At most 7 ms |
| A rename; a direct sync with no common feed | 3 ms; 4 ms | 16 ms; 16 ms |
| Revoking a key, with a notice in each feed | 6 ms | 0.2 s |
| The other commands with a daemon | 5 to 41 ms | At most 36 ms |
| Commands without a daemon | 15 to 80 ms | 0.11 to 0.16 s; 0.6 to 1.6 s if they load or search the large feed; a rename 2.2 s; a key revocation 4 to 5 s |
| `sync` and `connect` without a daemon, which wait 1 s for answers to open invites | 1.0 s | 1.1 s |
| Exporting everything | 23 ms | 5.6 s |
| Reconnecting with no change, at a 40 ms round trip | 132 ms | 159 ms, about 50 bytes a feed |
| The first page after a restart, with 10,000 edits (`bench timeline`); later pages | | 11 ms; 0.5 ms |

### Peers

`benchmarks/peers/run` installs and runs the peers. The target is a quarter of the best one's CPU per post. It is
borderline over many feeds, at 0.23x (0.23–0.26), and met for one hot feed, at 0.14x. One quiet run gave 0.22x and 0.15x.

| Program | CPU µs a post | Hardware |
| --- | --- | --- |
| tangle, one hot feed, with permission checks and fsynced receipts | 14 (12–16) | Busy, alternating with the next two |
| tangle, Zipf over 10,000 feeds, the same checks | 23 (22–26) | Busy |
| rnostr (`nostr-relay` 0.4.8) | 99 (86–112) | Busy |
| ssb-db2 8.1, in process | 111 (104–112) | Quiet, in separate runs, where rnostr took 83 |
| iroh-docs 0.101 | 957 | Busy, in a separate run, where rnostr took 160 |

## Extrapolation to 8 million devices

Nothing in this section was measured. It assumes 2 million connected devices, 1 million deliveries/s and 1,000
reconnects/s, spread evenly over 200 relays.

| For each relay | Arithmetic | Result |
| --- | --- | --- |
| Connections | 2,000,000 / 200 | 10,000 |
| Feeds and identity logs | (300,000 + 2 × 2,000,000) × 3 copies / 200 | 64,500, so about 0.8 GB |
| Posts received, deliveries, reconnects | 5,000, 1,000,000 and 1,000 / 200 | 25, 5,000 and 5 a second |
| CPU, from `bench share` | 0.22 + 5 reconnects × 0.5 ms + 0.03 for 199 idle links (`bench fleet`) | 0.3 cores |
| CPU, from the fleet's cost per delivery | 5,000 × 138 µs | 0.7 cores |
| Disk growth at the peak rate | 25 × 3 copies × (200 + 147) bytes × 86,400 s | 2.2 GB a day |
| Traffic to devices | 5,000 × about 340 bytes × 8 | 14 Mbit/s |

The relays would use 60 to 140 cores in all. The lower figure omits replication and forwarding between relays. The
higher one comes from relays with 200 devices each, which already have the city's posts and reconnects and share that
cost among a quarter of its deliveries. No run combined 200 relays with full connection counts.

`python benchmarks/plots/draw_plots.py` redraws the plots with matplotlib.
