# The cost of a session and its channels

## Problem

A lost zone gives each relay 2,500 new sessions, and its other devices reopen a fifth of their channels. On 40 relays the event loops were then 85% busy for 20 s, so CPU time
set the rate, and not the limit of setups or the windows of `Open`s. Handshakes had 7% of that. The rest was a flat profile, led by hash lookups that miss the CPU cache.

## Method

The machine was shared, at a load average of 50 to 130, and one build's cost varied by 30% between runs. So the figures of single changes are shares of a profile, or multiples of the
samples in the handshake's vector multiplications, whose work is constant. Even that multiple varied from 7.6 to 10.2 for one build. Each of them is **one run** of an incremental build.

## The limit

| One reconnect on one core | Before, µs | Limit, µs | How it is counted |
| --- | --- | --- | --- |
| Handshake | 210 | 150 | Five multiplications, and seven field exponentiations of 4.3 µs |
| Transport and kernel, on QUIC and then TCP | 200 | 80 | The system calls of a connection that starts on TCP |
| 30 channels' starts and ends | 490 | 60 | An estimate: about 40 cache misses each, overlapped, and as much time for instructions |

Twice the rate is not reached. These are three alternating runs of `bench storm --person-count 1500 --rates 1000,2200,3000 --step-s 3 --thread-count 3` on four cores, of which the relay
had one. The new build also has the other changes of that hour. Past the capacity, connections start on TCP, which is cheaper.

| | 8695c04b | With the changes below |
| --- | --- | --- |
| CPU time of a reconnect at 1,000 a second, µs | 834, 829, 760 | 680, 754, 687 |
| Current per second, of 2,200 offered | 1,731, 1,465, 1,657 | 2,196, 2,156, 1,331 |
| The same, of 3,000 | 1,637, 1,633, 925 | 2,896, 2,095, 1,784 |

The generator's three cores could not offer three times the capacity.

## Changes

The shares are those of one relay's profile in `bench storm --person-count 1500` before the change. They bound its gain.

| Change | Share before |
| --- | --- |
| A handshake converts each peer key once, and shares an inversion: 9 exponentiations instead of 15 | 7.2%, now 4.5% |
| A broadcast group is unordered, and each channel knows its position | 8.8%, now 2.3% |
| A set of blocked IDs precedes the search among the operator's vouchings | 2.1%, now none |
| The index's tangles are in pages instead of a tree of single entries | 2.1%, now 0.4% beside its prefetch. It grows with the tangles |
| Consecutive channel numbers share cache lines, IDs are hashed as words, and messages reuse a buffer | Not separated |
| A TCP socket joins in place, and a listener with a backlog skips first flights unparsed | Not separated |
| Prefetching | See below |

| Together, in multiples of the vector multiplications | 8695c04b | Without prefetching | With it |
| --- | --- | --- | --- |
| One relay: all | 12.1, 12.5 | 10.0 | 10.2, 7.6, 9.2 |
| One relay: without the kernel, the transport and the handshake | 7.3 | Not measured | 5.2, 3.6, 5.1 |
| First connections to five relays: the same part | Not measured | 10.5 | 8.6 |

## Prefetching

A load from memory takes 140 to 200 ns here if it depends on the last one, and 8 to 12 ns if it does not. An `Open` misses about 25 times in a row at its home, in five tables
of tangles, and again at the voter and with the vote. So `PrefetchBatch` looks up the keys of up to 16 frames or votes before their handlers run. It changes no state, and needs no `unsafe`.

| Option | Outcome |
| --- | --- |
| Call each table's `get` for all keys in a loop | 10.5 fell only to 10.0. A lookup still took 430 ns: it has too many instructions for the next one to start meanwhile |
| **One loop for each miss**: hashes, control bytes, buckets, entries | Kept: 8.6. It compares no key, so about one candidate in twenty is wrong |
| Merge the five tables | Not built. They belong to three crates, and have different lifetimes |

The gain needs several frames in one read. A link of a fleet of 200 has about two `Open`s in a write, so it will gain less than five relays do.

## What failed

| Attempt | Outcome |
| --- | --- |
| Huge pages | No gain: 1,053 and 1,055 µs against 945 and 886, and 20 MB more |
| Throttle the reopening of background channels while sessions wait for their setups | Removed. In one pair of runs with 4 relays, a lost relay's devices had a p99 of 2.4 s against 2.1 s. It would also delay the other devices |
| Cache the secret of the two static keys | Not built. A lost zone's devices are new to their gateways, so only the benchmark would gain |

## What stands in the way

No function outside the handshake has over 3% of a fleet's profile. During a zone's loss on one machine, the loop spends 19% on writes, 9% on reconciling replicas, 8% on `Open`s, 7% on votes
and 4% on opening identity logs. Only the key exchange leaves that thread, which is about a fifth of a session in a fleet. Accepting connections on other threads would add another sixth.
Most of the work could leave only with [an engine and a store for each shard](relay-shards.md).
