# The cost of a delivery

## Problem

In `bench city --round-trip-ms 40 --duration-s 20`, 5e1c89f8 made 7,340 deliveries per relay CPU-second, and 812863b 11,440. In the city a relay took 0.43 cores and
540 to 650 MB, where the targets are 0.25 and 300. **All three targets are still missed.** The changes below gain 8% at the city's rates, up to 7% in a small fleet, and no
memory that we could measure.

All runs shared a busy 32-core VM, and had three of its cores. Consecutive runs of one build differed by up to 30%, so builds ran side by side, which agreed within about 2%.

| Load | Arguments of `bench city` |
| --- | --- |
| Small | `--round-trip-ms 40 --duration-s 20 --devices 12 --feeds 90 --posts-per-second 60` |
| People | `--relays 3 --zones 3 --devices 2 --feeds 30 --posts-per-second 1 --people 4000 --emulated-posts-per-second 50 --emulated-reconnects-per-second 10 --duration-s 45` |

## What a post costs

Five relays and 50 devices at 100 posts a second, for each relay and second, with the system calls traced:

| | 812863b | 8695c04b |
| --- | --- | --- |
| Polls / writes / reads of TCP sockets | 268 / 623 / 238 | 234 / 538 / 211 |
| Commits | 54 | 47 |
| The event loop's CPU time, ms | 45.5 | 69.2 |

So the newer build makes fewer wake-ups and writes, and each costs more. At the prices of [the steady state](wake-ups.md), those counts and 60 verifications and receipts need about
20 ms, commits included. Both builds take far longer because **their code is cold at each wake-up**: the first call of `get_monotonic_time` costs 0.5 µs, and a hash lookup 2.5.
A relay whose code was a private copy in huge pages took 29% more time than one that shared its code with the other processes. The cost thus follows the amount of distinct code
that a wake-up runs, and no function of the program has over 4%.

| Share of the relay's process in 8695c04b | Small fleet | City's rates |
| --- | --- | --- |
| Writes to sockets, with encryption | 15% | 20% |
| The disk thread | 15% | 11% |
| Polling components that have nothing to do, and reading the clock | About 16% | About 8% |
| Reading and encoding posts for channels and broadcasts | 7% | 11% |
| Verifying and inserting posts | 7% | 5% |
| Receipts at the home | 6% | 4% |
| Waiting and waking | 6% | 7% |

A temporary counter named the events of each flush. A post caused about 14 wake-ups in the fleet. Three kinds were needless: timers (2.1), requests for receipts that arrived just
before their post (1.4), and posts that the second and the third home sent to each other (about 0.9).

## Changes

Each row is a pair of side-by-side runs of the small load, with a switch that turned off only that change. **Each gain alone is near the noise.**

| Change | Deliveries per CPU-second, with and without |
| --- | --- |
| The checks for stalled sockets, the offers and the timers of idle replica channels are at multiples of 125 ms | 2,374 and 2,396; 2,394 and 2,361 |
| A home defers the live posts of a second home on its channel to the third, for up to 125 ms | 2,381 and 2,354; 2,298 and 2,291 |
| A gateway that is the post's first home defers its requests for receipts until it writes the post, for up to 25 ms | 2,381 and 2,342; 2,298 and 2,286 |
| A live post is forwarded from memory in the turn of its commit | 2,374 and 2,354; 2,394 and 2,316 |
| The store counts its values by their first four bytes, and remembers the memtables' sizes | Not timed. They were 1% of the profile |

| All of the first four | With | Without | 812863b |
| --- | --- | --- | --- |
| Small, side by side | 2,298 | 2,143 | 3,456 |
| People, side by side | 51,360 | 47,287 | |
| The same: polls, and reads of sockets, a second | 221 and 136 | 311 and 191 | |
| The same: median time until shown in the foreground, ms | 5.6 | 5.5 | |
| The command above, alternately. Its 100 devices saturate three cores, so the relays batch anyway | 13,182, 12,936, 13,584 | 13,000, 12,693, 13,616 | 15,732, 16,525, 17,674 |

An earlier pair with people, in which the deferral of the requests did not work yet, had 50,210 and 46,362. That first version deferred only requests for a post that was being
verified, but a request can precede its post.

The price is paid after a fault. While the link from the first home to the third is cut, the third gets each post up to 125 ms later. An offer leaves after 137 to 262 ms instead of 200.

## What failed

| Option | The event loop's CPU time against mimalloc: small, people | Anonymous RSS with people, against 191 to 203 MB |
| --- | --- | --- |
| jemalloc, preloaded | +8%, +11% | 191 to 194 |
| tcmalloc, preloaded | -1% | |
| Huge pages for the heap | -7%, -5% | 305 to 323 |
| Huge pages for the code, which is then private | +29% | |

We guessed that an allocator which reuses the block that was freed last would save most of the 5% in `mi_wmalloc_small`. It did not.

Not built, each worth 1% to 3% by the profile: skipping the store's maintenance and the background work of replication in iterations that cannot have changed them, lists instead of a
tree for the deferred background devices, and one `statx` less for each commit. Dropping the second and third homes' copies altogether needs a message that names posts without sending them.

## Memory

`--relays 2 --people 24000` gives a relay about the city's share: 66,000 tangles and 12,000 devices. A sampling allocator found 302 MB alive, at an RSS of 443 MB.

| | MB |
| --- | --- |
| Open graphs and their pages | About 80 |
| Routes, channels and subscriptions | About 80 |
| The tables of tangles in the store and in replication, and the cache of readers | About 50 |
| Sessions, connections, key proofs and rate limits | About 37 |
| The indexes' caches, which vary between 16 and 32 | 18 |
| Free blocks in mimalloc's pages, and its rounding | About 105 |
| Code | 28 |

The live data alone thus reaches the target, and no part of it is a third. The allocator's waste is spread over 20 size classes. The largest was that of the index blocks, which were just
over 4 KiB and took 5. New blocks are smaller, which by arithmetic saves up to 8 MB. 300 MB needs smaller graphs and channels, and not another allocator.
