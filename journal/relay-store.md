# A relay's store with real memberships

## The problem

One of 200 relays stores 840,000 memberships. On clusters that took about 550 CPU-seconds, 6 GB of disk (8 during a merge), minutes of merging afterwards,
and 720 MB of RSS. Every copy to a substitute pays the same costs.

| A relay's share | Count | Limit |
| --- | --- | --- |
| Posts. A membership is six identity posts and a grant | 6.6 million | |
| Signatures, with the consent of each added key | 10.2 million, of 4.5 million keys | 14.7 million point decompressions of about 4 µs: 60 s. The whole batch equation took 130 s |
| The log | 2.7 kB a membership | 2.3 GB |
| Identity logs that another feed of the relay has too, by arithmetic | 18% with 200 relays, 59% with 40, 76% with 20 | |

## Measurements

`bench city --relays 2 --people 3000 --devices 2 --feeds 2 --feeds-per-device 1 --posts-per-second 1 --duration-s 3` gives each relay a tenth of that share.
The figures are one relay's, from `/proc`, on a 32-core VM at a load of 40 to 130. **Each identity log repeats 28 times here,** which the city's do not.
Three alternating runs; the later build also has other changes to the relay.

| | d9c3842a | 114b59c8 |
| --- | --- | --- |
| CPU, s | 38.9, 38.5, 37.3 | 16.7, 16.7, 16.6 |
| Of that: verification / the node's thread / maintenance | 19.1-20.0 / 12.0-12.3 / 3.0-3.7 | 3.0 / 9.8-9.9 / 1.1-1.2 |
| Written, MB | 1,349, 1,288, 1,249 | 677, 667, 695 |
| Read calls | 772,000-889,000 | 77,000-88,000 |
| Most disk in use, MB | 718, 649, 666 | 379, 381, 380 |
| Peak RSS, MB | 556, 540, 563 | 268, 273, 270 |

Each change by itself, from single runs or tests:

| Cause | Change | Its gain |
| --- | --- | --- |
| Each consent was verified alone, and its key decompressed twice | Consents and the order of granted keys are in the batch | Verification 20.8 to 13.0 s |
| Every feed of a person links the same identity posts | A keyed hash of each verified run of them, in at most 9 MB | 13.0 to 3.3 s here. With 200 relays it can save at most 18% |
| A merge made two system calls for each page, and copied it at each doubling | Read-ahead. Large files stay in place, and only keys are merged | Read calls 763,000 to 112,000; maintenance 4.4 to 2.3 s |
| Pages repeated every control post: 48% of their bytes | They refer to the log, where the posts are adjacent | Rows 289 to 140 MB |
| A membership makes 22 set nodes of 16 varints | A node is stored as its difference from a recent one | 6 bytes a node. Not timed |
| Each sponsor rewrote a bucket of up to 2 kB | A journal of a quarter of the table's size | Under a sixth of the log bytes, in a test. By arithmetic, 0.2 GB instead of 2 for the city |
| Uploads stayed unwritten until all 288 MiB were used | A budget of 40 MiB for them | Peak RSS 560 to 351 MB |
| Small feeds then kept the budget full | 96 MiB, and more only while evicted graphs return | Peak RSS 537 to 434 MB, with 8,000 people |
| A search for members without a sponsor read eight whole feeds | A grant reviews its subjects, and a search takes 128 members a step | It was 17 consecutive samples of 5 ms. Not measured again |
| Each page read searched every run | A bitmap of each run's tangles | Not timed. The search was 10% of the thread on a cluster |

The rows of 289 MB exceed the earlier build's 250, because that one still had about a third of its pages unwritten in memory.

On clusters, an upload to 40 relays took 354 s instead of 670 with the first of these changes: consents, merges, nodes, sponsors and the budget of uploads.

A device that pairs and downloads 300,000 posts (`bench pairing --link good --post-count 300000`, a store of 240 MB) wrote 653 and 711 MB before.
With values left in place it wrote 547 and 577, and with whole flushes merged only once 428 to 475. Its log is written once, and its rows 2.5 times.

## What was not built

| Option | Why not |
| --- | --- |
| Wider merges instead of values in place | By arithmetic, 16 runs a level copy each page twice, and keep up to 16 versions of a hot one |
| A general compressor for pages | About 5 s of the node's thread, for what a codec of 30 lines gains |
| References on devices | They read control posts often and have few. In the browser, a damaged page ends the worker |
| Control posts relative to each other in the log | It would save perhaps a fifth of the log, and needs a new store format |
| A fixed budget of 96 MiB | `bench ingest` has 10,000 active feeds, and [a small budget doubled its cost](graph-paging.md#wrong-guesses). With the adaptive one it took 58, 44 and 45 µs a post, against 51, 45 and 41 |

## What remains

**The target of 300 MB is missed.** In one run with 200 relays (774c6594), a relay had a mean of 660 MB before any device connected and 770 MB with 10,000.
The graphs had 96 of those, and its disk had 4.3 GB. In local heap profiles
during a fill, 170 to 250 MB were live at an RSS of 370 to 430:

| Live memory | Size |
| --- | --- |
| Graphs and their pages | About 100 MB |
| The indexes' caches | Up to 32 MB |
| Send buffers, and the windows of post streams | About 30 MB each |
| Each tangle, in the store and in replication | About 1 kB, so 65 MB for the share |
| Sponsors | 17 bytes a person, so 34 MB |

The rest is the allocator's. We guessed that purging at once would return it: two runs showed 50 MB less, and a third showed none, so the difference was
probably the relays' roles. In one run jemalloc had 410 MB where mimalloc had 520, with different builds.

The node's thread still takes 15 µs a post, and its profile is flat. With 200 relays the posts arrive in small groups. That upload was held to the pace of
a starved host, and cost a relay about 660 CPU-seconds, with the mesh's traffic. So the city's CPU time has not been shown to fall.
A relay that fell far behind there had 8,100 channels, and spent 18% of its thread opening and closing graphs and 13% on sponsors.
