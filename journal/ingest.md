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

## Second attempt: a smaller serial part

A profile with call stacks showed that the event loop's time was mostly cache and TLB misses. Each post visited its
tangle four times (frame, receipt request, insertion, commit), always cold. On 8 cores nothing waited, so nothing merged.
Workers also idled, because a finished batch needed a turn of the loop before the next could start.

| Change | Commit | Its own effect |
| --- | --- | --- |
| A cache of decompressed keys, with a batch equation of our own | 8d36eb5 | Verification alone, Zipf: 15.0 (13.6-15.2) to 9.5 (8.3-11.3) µs. Side by side on a busy machine |
| Chunks wait undecoded in an inbox for each channel, and jobs decode them. Full batches queue in the pool | a3d714f | Little on Zipf while decoding restarted at every result: its loop still took 34 µs. One profile on a busy machine |
| Live inboxes start only once for each flush; prefetch passes over 32 posts; proofs by log index; a faster postcard writer; huge pages | a3d714f, 930a3e4 | Together, the Zipf loop 33 to 7.8 µs and the hot feed's 5.7 to 2.1. Single profiles on a busy machine; not timed apart |
| Huge pages alone | 930a3e4 | On 8 quiet cores, the hot feed 312k (300-359) to 385k (319-399) posts/s. Zipf 112k (111-138) to 131k (114-140), which is within the noise |
| All but the first row, on 8 quiet cores | 8d36eb5 to 2028880 | Zipf 61k (58-68) to 131k (114-140) posts/s; its loop 15.7 (14.0-16.8) to 7.2 (6.5-8.4) µs. The hot feed's loop 5.2 (4.8-6.1) to 1.4 (1.4-1.8) µs |

- **The inbox batches only if it can fill.** The first version started the next decoding job as soon as one ended, so the
  queue stayed in the socket and each post still paid for its tangle. Bounding the jobs by loop iterations lets reading
  outrun decoding under overload, and only then.
- **A large inbox skips the live queue** (2028880), since its sender may have used up its window. Not timed alone.
- **Huge pages** need an allocator setting that is read before `main`, so a relay restarts itself. Devices stay without,
  because each huge page is 2 MB of a 15 MB budget.
- **The load generator was a limit for the hot feed.** It sent self-contained chunks, which since cdff956 get only the
  256 KiB window of an idle channel. 6224013 sends one stream, as an engine does. That is a change of the benchmark, so
  the hot feed's rates on either side of it do not compare. Its threads use at most 13% of a core each.
- **A wrong guess:** in the Zipf workload, one full window blocks a generator session's other feeds. Removing that changed
  nothing (81k and 94k against 88k and 104k posts/s, side by side on a busy machine), so it was not kept.
- **The cache makes two targets harder.** They are ratios to verification alone, and the baseline uses the cache too.

The guest shows no hyperthread pairs, but bare verification on 8 of its cores is only 6.0 to 7.8 times as fast as on one. The
benchmark prints that roofline. [performance.md](../docs/performance.md) has the results.

At the end, in three alternating quiet runs on one core, Zipf went from 29.7 (28.7-31.4) µs a post at 05806ff to 21.6
(21.1-22.5), and verification alone from 17.2 to 13.0. The earlier commit ran 100,000 posts and the later one 300,000.
rnostr gave a result in only one of those runs, 104 µs; the other two printed nothing within a timeout of 30 s. Against
the 83 µs of an earlier day, Zipf would be 0.26x.

What remains of the Zipf loop is flat. About half is spent for each frame (TLS, the gateway, the loopback link, the
channel lookup, the receipt request and its signature), and half for each visit of a tangle.

## Measured apart, later

The postcard writer of our own was removed. Encoding an entry's ID and seven integers 5 million times took 57, 58 and
93 ns each with it, and 56, 60 and 71 ns with `postcard::to_io` (alternating, on a busy machine, without link-time
optimization).

## With paged graphs

Paged graphs made each visit of a tangle dearer. `bench ingest --core-counts 6`, Zipf, alternating on a noisy 8-vCPU VM.
The variants were patches on 7c3e7ff, chosen by environment variables, and are in no commit.

| Variant | Thousand posts/s, each run | Loop, µs a post | Verdict |
| --- | --- | --- | --- |
| 8faa72f | 108, 106 | 8.8, 9.0 | |
| 7c3e7ff | 86, 77, 76 | 11.3, 12.7, 12.8 | |
| 8 or 16 channels in a decoding job instead of 128 | 87, 88, 99 | 11.0, 10.9, 9.6 | Kept. The other inboxes fill meanwhile. |
| rayon instead of our pool | 69, 66, 59 | 14.0, 14.5, 16.2 | Lost, so the pool stays. |
| Passes that touch a batch's graphs ahead of their use | 53, 64, 60 | 18.4, 15.3, 16.4 | Lost |

Huge pages, thin link-time optimization and a longer replay before a graph gets pages gained nothing beyond the noise.

Three alternating runs on that VM, in thousands of posts a second, and two of `bench backlog`:

| Version | Zipf, 1 core | Zipf, 6 cores | Hot feed, 1 core | Hot feed, 6 cores | Backlog converged |
| --- | --- | --- | --- | --- | --- |
| 8faa72f | 45 (37-48) | 127 (123-142) | 60 (59-76) | 322 (300-348) | 0.50, 0.53 s |
| 78aeb1d; the backlog at 4d55b9b | 31 (30-45) | 87 (81-91) | 58 (55-68) | 274 (249-282) | 0.77, 0.90 s |

## Not built

- **Several event loops, sharded by tangle.** This is what 6 times on Zipf needs. Rendezvous placement already shards
  tangles over relay processes, so a large machine can run several relays; that was not measured.
- **Insertion on the workers.** Admission, deduplication and receipts read the same graph meanwhile.
- **Field arithmetic of our own, eight signatures to an AVX-512 register.** Decompressing `R` is still 40% of
  verification, and curve25519-dalek does it serially. It would replace a reviewed library where a bug accepts forgeries,
  and would help only one family of CPUs.

## The regression after 90e0eba8

`bench ingest --core-counts 3 --post-count 150000`, Zipf. The figure is the event loop's CPU time for a post. The relay and the load generator
shared three cores of a machine with a load average of 50 to 110, so single runs differ by 10%. The runs of a row alternated with those of another row.

**The limit.** The loop must decrypt a frame (0.3 µs), append to the graph (about 2 µs with a cold one), and keep one request for a receipt.
The hot feed, which has one frame and one request for 128 posts, takes 2.7 µs. A load from memory takes 140 to 200 ns here, so each further
microsecond is six cache misses.

| Version | µs a post, each run | Posts/s |
| --- | --- | --- |
| 90e0eba8 | 11.0, 9.4, 11.4, 11.7, 10.1 | 54,000 to 81,000 |
| 5e1c89f8 | 32.0 | 21,000 |
| 8695c04b, with [watches](receipt-watches.md) | 33.4 | 6,800: [a stall of 12 s](bugs/answered-saves-fill-the-table.md) |
| No stall; hash maps instead of B-trees for saves and watches; a single relay signs once for each client | 23.8, 24.4, 22.6 | 36,000 to 39,000 |
| Requests sorted by tangle; posts prefetched in groups, and with a flag for parts; one lookup for a feed's authors | 22.5 | 39,000 |
| Reads last 16 ms while live posts await decoding | 18.3, and 19.1 and 19.0 with others' changes | 32,000 to 46,000 |

**The cause that was not isolated** is 73c4cc4b. Before it, a busy relay moved its connections to the shards, which read all uploads at once. Afterwards the loop
read for 4 ms at a time. It then visited a feed 15,700 times instead of 12,000, at about 60 µs each. And the generator's repeated requests waited in the
sockets until their answers had left, so the home took up to 235,000 watches for 150,000 posts. Both grow as the loop slows down. A real device paces its
repetitions while its send queue is not empty, which the generator does not.

| Tried | µs a post, against its own baseline | Verdict |
| --- | --- | --- |
| Shards for any busy relay, as before 73c4cc4b | 17.3 against 22.5 | Not kept: it costs a fleet's reconnects [their wake-ups](relay-shards.md) |
| Four channels in a decoding job; no decoding on the loop | 21.1 and 20.7 against 22.5 | Within the noise. The first triples the commits |
| 200 MiB for pages instead of 32 | 22.4, 25.5 against 25.8, 25.3 | Within the noise. Most loads are a graph's first |
| That, and 280 MiB for graphs | 22.2, 22.9 | A tenth, for 130 MB more. Not kept |
| No pages for logs of under 32 entries | 26.0, 24.2 | No gain |
| Huge pages; no purging | 20.3, 21.4; 25.0, 23.2 against 24.4, 22.6 | A tenth at most, for more memory; none |

We guessed that the graph budget was the largest cause, and that sorting the requests would save several microseconds. Neither held.

**What stands in the way.** 90e0eba8 is not reached. Of the remaining 8 µs, by the profile, pages take 3: they keep 10,000 feeds in 130 MB instead of 250. The gateway's
entry for each save takes about 2.5, the index of authors 0.7, and the sockets, which shards read then, 1. One entry for all posts of a tangle in a request would
remove most of the second, but it must split whenever a receipt covers a part of them.

A watch still opens its tangle's graph, which takes 3% of the loop. The upload opens the same graph a moment later, and a receipt's coverage needs it too.
Deferring the lookup until the tangle's next commit would help only while its posts await decoding.

## Uploads to three homes

The set-up of `bench city --relays 5 --zones 5 --devices 5 --feeds 30 --people 3000 --duration-s 5` stores 654,000 entries three times, nearly all of them control
posts. Three alternating runs on the same three cores, with the sums of the five relays:

| | 8695c04b | With these changes |
| --- | --- | --- |
| Event loops, CPU-seconds | 32.6, 31.4, 34.6 | 27.4, 28.8, 27.1 |
| All threads | 53.5, 51.5, 56.3 | 48.3, 49.8, 47.9 |
| Upload, s | 18.4, 17.1, 19.1 | 16.0, 16.4, 16.2 |

The changes were not timed apart. These are their shares of the loop in one profile before and one after:

| Change | Before | After |
| --- | --- | --- |
| The disk thread encodes the log entries of control posts | 2.8% | 0 |
| A full chunk of control posts comes from the graph alone, without a read of its records | 3.5% | 1.5% |
| A set node takes the first base that differs in one word | 1.4% | 0.6% |
| Posts are prefetched; a subject's name is hashed once; a post with a body is copied once | 19.7% for all insertion | 18.3% |

The loop still takes 14 µs an entry, and no function has over 2.5% of it: a fifth is insertion, a seventh encodes chunks for the other homes, and a tenth
writes and evicts pages. Only insertion on the workers would change that much. With 40 relays, decompressing points took 23% of a relay's CPU time.
curve25519-dalek has no constructor for a point from both coordinates, so it cannot check a faster square root of our own.

## Past the capacity

A channel's window is the backpressure: a device keeps what exceeds it. A refusal would add a reopening and a second upload, so the relay refuses only at
128 MiB of undecoded posts. One run each of `bench share --background-share 0.9 --connection-count 4`, with the relay on one core:

| Feeds with posts | Offered posts/s | Posts per CPU-second | Peak RSS, MB | p99 to saved |
| --- | --- | --- | --- | --- |
| 200 | 15,000 for 5 s, which takes the whole core | 15,600 | 81 | 55 ms |
| 200 | 75,000 for 8 s | 31,800 | 216 | 13 s |
| 4,000, by a patch to the benchmark | 8,000 for 5 s, which takes the whole core | 7,700 | 200 | 62 ms |
| 4,000 | 75,000 for 12 s | 24,900 | 521 | 32 s |

The goodput rises with the load, since batches grow. No run reached the limit of 128 MiB, so the goodput beyond that is not measured. With 2,000 connections
and 24,000 posts/s, the generator's one thread did not take all deliveries within 170 s, and the relay reached 583 MB.
