# The cost of ingest on a relay

## Problem

The targets are 1.5 times the CPU of batch verification alone, and 6 times the rate on 8 cores as on one.
`tangle-lab bench ingest` first showed 37 to 48 µs a post against 12 to 16, and 2.5 times. Verification runs on the
workers; everything else runs on the one event-loop thread, which therefore bounds the scaling. That thread would have
to spend under a sixth of the total, about 4 µs a post. Its profile had one quadratic loop, and otherwise cache misses
spread over dozens of functions: a post waits among tens of thousands, so each stage finds it and its graph cold.

## Changes

`bench ingest --post-count 150000` on a quiet 32-vCPU EPYC VM; median (range) of three runs. Each row adds to the one
above. The variants ran side by side on disjoint CPUs, with one core for the relay. Verification alone took 16.4 to
23.5 µs, mostly 17.

| Change | Commit | Zipf, µs a post | Hot feed, µs a post |
| --- | --- | --- | --- |
| Start | 9b14904 | 44.2 (43.5-47.3) | 22.1 (20.8-23.1) |
| Look receipt requests up by the committed IDs | 28bda74 | 42.1 (41.6-43.6) | 22.1 (20.3-22.3) |
| Merge a channel's pending submissions | 9372649 | 30.7 (29.4-33.9) | 21.5 (20.6-22.4) |
| Fewer lookups and graph measurements; compare IDs by their first word | 9863249, d5e0b1b | 29.9 (29.1-33.9) | 21.5 (21.3-23.1) |
| The last row with glibc's allocator instead of mimalloc (fab182b) | | 33.1 (32.5-33.8) | 21.7 (21.3-22.8) |

- **Receipts.** Each commit scanned all pending requests of its tangle.
- **Merging** is the one large gain. A frame joins its channel's pending submission, up to 128 posts, so a busy feed's
  posts share one insertion, one record, one acknowledgement and one pair of events. It adds no delay, since only posts
  that wait anyway merge. The same commit stops cloning posts for verification, and hashes the verification queue.
- **Fewer lookups** gained nothing that these runs can tell from noise. The guess from the profile was 2 µs.
- **mimalloc** gains about 10% on Zipf (one of three runs showed none) and nothing on the hot feed. It was adopted
  because glibc's allocator was a third of the loop thread's profile while devices connected. Together with the reader
  set that is kept for evicted graphs (e1f7236), it took `bench share`'s `connect_all_s` from 43.6 s to 11.2 s. That is
  one run each, and the first was on another, slower machine, so the pair's gain is smaller than those figures say.
- **The hot feed** was first sent as one post per frame, which no engine does with a backlog. 9b14904 sends 128 posts a
  chunk. That is a change of the benchmark and no gain; the Zipf workload keeps one post per frame.

## Result

Alternating runs with nothing beside them, in thousands of posts a second:

| Workload | Version | CPU on 1 core / verification | 1 core | 8 cores | Ratio |
| --- | --- | --- | --- | --- | --- |
| Zipf | 9b14904 | 2.6 (2.6-2.6) | 22.2 (21.2-23.4) | 64 (62-69) | 2.9 |
| Zipf | 8197a09 | 1.8 (1.7-1.9) | 34.0 (30.3-34.3) | 72 (71-77) | 2.2 |
| Zipf | with `MIMALLOC_ALLOW_THP=2` | 1.6 (1.5-1.6) | 36.4 (36.2-37.5) | 86 (70-90) | 2.4 |
| Hot feed | 9b14904 | 1.2 (1.1-1.2) | 47.2 (44.8-47.6) | 174 (168-175) | 3.7 |
| Hot feed | 8197a09 | 1.2 (1.2-1.4) | 47.1 (43.5-47.3) | 175 (165-188) | 4.0 |

The hot feed meets the CPU target. Zipf misses it, and both miss the scaling target. Merging helps less on 8 cores,
probably because submissions complete before much can join them; the Zipf ratio fell for that reason.

Transparent huge pages are off by default, since devices run the same binary and each huge page is 2 MB of a 15 MB
budget. An operator can set the variable for a relay.

## Not built

- **Decoding and hashing on the workers.** A stream's back-references need each post's ID before the next is decoded,
  and admission needs the IDs too, so admission would become asynchronous. It would move about 1.5 of the hot feed's
  5 µs off the loop thread, and about a tenth of Zipf's.
- **A cache of decompressed public keys.** Decompressing keys and `R` points is about half of verification. A cache needs
  a batch equation of our own in place of ed25519-zebra's, and would not relieve the loop thread.
- **Several event loops, sharded by tangle.** This is what 6 times on Zipf needs. Rendezvous placement already shards
  tangles over relay processes, so a large machine can run several relays; that was not measured.
