# Measurements between versions 0.1.1 and 0.2

These figures describe designs that 0.2 has replaced, or benchmarks whose data have changed, and were not repeated.
[Performance](../docs/performance.md) has the present ones. `bench` stands for `tangle-lab bench`. A busy machine was
shared with builds, and a quiet one was not.

## New feeds

Median and range of three alternating runs on a quiet machine, at 4b2db5b. The `--release` profile of 0.1.1 had
link-time optimization, which is now only in `--profile dist`.

| `bench city --round-trip-ms 40 --duration-s 15`: 5 relays, 100 devices, a proxy | 4b2db5b | 0.1.1 |
| --- | --- | --- |
| Reconnect to current, p99 | 132 ms (127–184) | 193 ms (185–209) |
| Publish to saved, p99 | 65 ms (64–78) | 57 ms (55–57) |
| Publish to shown, p99 | 82 ms (78–86) | 57 ms (57–60) |
| Deliveries per relay CPU-second | 7,400 (7,400–8,100) | 12,200 (11,400–13,000) |
| All devices' CPU time | 56 s (53–56) | 27 s (26–28) |
| Mean peak RSS of a relay / a device | 65 / 32 MB | 89 / 17 MB |

| `bench ingest --core-counts 1,8 --post-count 150000`; verification alone takes 12 µs | 4b2db5b | 0.1.1 |
| --- | --- | --- |
| CPU a post, Zipf over 10,000 feeds | 26.8 µs (25.8–28.2) | 20.8 µs (20.1–22.1) |
| CPU a post, one feed | 18.2 µs (17.8–20.0) | 15.4 µs (15.0–17.6) |
| Posts/s on 8 cores, Zipf | 110,000 (100,000–113,000) | 131,000 (129,000–161,000) |
| Posts/s on 8 cores, one feed | 288,000 (280,000–344,000) | 389,000 (359,000–402,000) |

## Fan-out and shards

These figures are medians and ranges of three quiet runs of earlier builds, in which a bare encrypted write took 18 µs.

| Measure | Target | Result |
| --- | --- | --- |
| `bench share --duration-s 15`: deliveries per CPU-second with all devices in the foreground. Half of the writes are heartbeats, so bare writes would give 27,500 | 40,000 | 23,300 (21,000–24,800), **missed** |
| `bench city --relays 10 --devices 400`: relay CPU a delivery, over a bare write | 2x | 6.9x (6.2–7.6), **missed** |

With `--profile dist`, a relay in `bench city` makes 12% to 20% fewer deliveries per CPU-second than at 8faa72f ([three busy runs](relay-cost.md#small-fleets)).

| With `--core-count` | 1 | 8 | Target for 8 |
| --- | --- | --- | --- |
| `bench fanout --duration-s 2`, offered 2 million deliveries/s a core | 1.23 million (1.18–1.27) | 10.6 million (9.7–11.4) | 6x |
| `bench share --feed-count 2000 --duration-s 5`: reconnects/s | 1,360 (1,260–1,430) | 1,800 (1,490–2,020) | 6x, **missed** |
| The same: p99 of deliveries | 8.8 ms (7.7–9.0) | 13.1 ms (10.1–14.0) | |
| With `--flood-posts-per-s 2000` to 1,000 frozen followers | 76 ms (38–94) | 13.0 ms (9.8–14.2) | 1.5x; **missed** on one core |
| With `--flood-posts-per-s 40000 --frozen-connection-count 1` | | 16.1 ms (10.7–16.1) | 1.5x |

[journal/relay-shards.md](relay-shards.md) compares this with one process for each core.

## A device with a year of plaintext history

`bench aged-device` has 30 feeds with 9,000 memberships and a year of 4.7 million posts, a million of them in one feed:
2.0 GB, or 222 bytes a post beyond its body. The device has two cores. Transfers cross a TCP proxy with 40 ms and
50 Mbit/s, and live posts use loopback. The feeds are encrypted, and their members replace keys. One busy run at 6b66349, with plaintext feeds:

| Measure | Target | Result |
| --- | --- | --- |
| Start to the largest feed's newest page, cold disk | 100 ms | 275 ms, **missed** |
| Current after `kill -9`, cold disk | 300 ms | 82 ms |
| Reconnect with 20 missed posts, p50 | 60 ms | 54 ms |
| Live delivery / publish to saved, p99; a new device takes 9 ms for each | 1.5x | 6.9 / 1.4 s, **missed** |
| Peak RSS with live posts / while catching up | 40 / 100 MB | 41, **missed** / 85 MB |
| Three weeks away: all feeds current | 16 s | 14.9 s |
| Meanwhile: an opened feed's newest page / 200 own posts saved | 1 s each | 2.2 / 1.9 s, **missed** |
| Joining the largest feed: its newest page / all bodies | 22 s for the page | 44 s, **missed** / 58 s |

The generated history is not encrypted, like that of release 0.1. So the live posts are the feed's first encrypted ones, and
their times include its first epoch.

## A new device

`bench pairing` pairs a device over the busy link (100 ms, 5 Mbit/s, 1% loss), to a feed of 200,000 posts and 29 feeds of 20. Times count from the start
of `tangle init --link`. The feeds are encrypted, and with `--new-member` only their last epoch is sealed to the person.
One busy run at 6b66349, with plaintext feeds, which **misses** every target:

| Measure | Target | Result |
| --- | --- | --- |
| Paired, and the small feeds current | 2 s | 3.0 s |
| The large feed's newest page / all bodies | 42 s for the page | 73 / 115 s |
| Publish to saved meanwhile, p50 / maximum | 150 ms | 302 / 1,064 ms |
| RSS when idle afterwards | 15 MB | 33 MB |

## Operating a fleet

One run at 2893a99: 20 relays in four zones and 400 devices, on 28 VMs of two cores with 40 ms between all of them, at 100 posts
and 6,000 deliveries a second. Each relay held 2 million posts in 65,000 tangles, 770 MB. Traffic passed through tunnels, and the
VMs' processors vary by up to 2x. Every post arrived, and the checker found no violation in 124,612 records.

```sh
tangle-lab bench city --hosts ... --zones 4 --stored-posts 2000000 --devices 400 --feeds 3000 --duration-s 600 --history-kb 600 \
  --fault kill:170:410:2 --fault wipe:210:1:1 --fault replace:340:240:1 --fault rolling-restart:30:120:20
```

| Phase | Seconds | Posts written | MB received | p99 of reconnect / saved / shown, ms |
| --- | --- | --- | --- | --- |
| Normal, as the load starts | 29 | 20,000 | 70 | 608 / 335 / 346 |
| All 20 restart in turn | 131 | 63,000 | 824 | 353 / 261 / 247 |
| Two of one zone are absent from here on | 40 | 79,000 | 106 | 321 / 242 / 234 |
| A wiped disk refills, in under 80 s | 130 | 2,920,000 | 1,207 | at most 267 / 224 / 217 |
| A relay is replaced | 241 | 4,949,000 | 2,066 | 250 / 217 / 201 |
| The two return | 10 | 552,000 | 272 | 369 / 385 / 307 |
| Normal | 10 | 28,000 | 29 | 219 / 199 / 193 |

The load alone writes about 390 posts and receives 1.8 MB a second, so the rolling restart moved 4% of the stored bytes, and copied
almost no stored post. The slowest reconnect of the run took 1.4 s, at the roster change.

## Slow relays

Ten relays and 400 devices on the same VMs, with 40 ms between devices and relays, and one relay degraded for 25 s (`--fault external`,
`starve` and `hung-disk`). Each cell has the median of each second's p99 from 2 s after the fault began, and the maximum of the whole
fault, in ms. One run at 2893a99. The targets are 1.5 times the healthy p99, and 3 s.

| One relay has | Reconnect | Saved | Shown |
| --- | --- | --- | --- |
| No fault, as the load starts | 258, 475 | 149, 273 | 194, 348 |
| A disk of 10 operations a second | 167, 743 | 143, 728 | 163, 964 |
| A hung disk | 133, 230 | 122, 1,082 | 150, 1,333 |
| 20% packet loss | 163, 618 | 124, 931 | 150, 2,526 |
| 400 ms of delay | 198, 799 | 139, 1,052 | 163, 1,090 |
| 50 ms of CPU in each 800 | 164, 811 | 125, 918 | 137, 923 |
| 1 Mbit/s: **missed** | 195, 1,166 | 134, 3,587 | 163, 3,558 |

Recovery within 2 s is **missed** with the slow disk and at 1 Mbit/s, where it took 4 s. With a slow network or CPU, reconnects keep a
p99 of 200 to 500 ms for up to 8 s, because devices that were offline still dial the slow relay first.

## A partition of ten minutes

A fifth of the hosts is cut off for 600 s (`--fault partition`). Each row is one run. The last two shared their four cores with
builds, at a load average above 100 on 32 cores. Every row **misses** the 10 s, and gave its devices less than the
[2 CPU-seconds](../docs/specification/promises.md#the-five-promises) that the promise needs at its limit.

| Run | Cores | Converged | A device's CPU time in the first 10 s |
| --- | --- | --- | --- |
| 20 relays and 4,000 devices at 500 posts/s, at 2613128 | Two for a relay, one for 50 devices | After at least 81 s | At most 0.2 s on average |
| 10 relays and 250 devices at 55 posts/s | Four for all | 37 s | At most 0.16 s on average |
| 10 relays, 50 devices at 12 posts/s and 1,000 emulated ones | Four for all | 10.3 s; 6.6 s for the emulated | 0.34 s on average, 0.85 s at most |
