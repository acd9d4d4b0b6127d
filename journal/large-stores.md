# Large stores: a new device, and what grew with the store

All times are from a 32-core VM that other jobs kept at a load of 70 to 450. Bytes, memory and differences of several
times are reliable; other times are not. None of this has been measured on an idle machine.

## Operations

`tangle-lab bench operations` times 37 API calls and 37 commands, with and without a daemon, on a small store and on one
with a million posts and 2,000 feeds. Medians of three on the large store; the first run had the higher load.

| Cause | Change | Operation | Before | After |
| --- | --- | --- | --- | --- |
| A new name took one commit for each feed | 64 feeds a commit | `PUT /v1/profile` | 14.4 s | 0.85 s |
| A clean shutdown wrote no snapshot after a small write, so the next start loaded the large graph for its checkpoint | The size of those graphs counts towards the snapshot | `post` to a small feed, no daemon | 1.5 s | 0.23 s |
| One feed's figures always came from its graph, and only a list stored them | Stored at shutdown, and used for one feed too | `feed show`, no daemon | 1.9 s | 0.25 s |
| The same | The same | Slowest `feed list`, no daemon | 4.6 s | 0.29 s |
| An unknown ID or a prefix loaded every graph | Read the metadata, and keep 4 bytes of each ID | `explain` of an unknown post, no daemon | 1.7 s | 0.54 s |
| The first page visited every entry and rehashed every edit | The graph lists its non-content entries; edits are read as bodies; unread posts are counted on demand | `bench timeline`, first page | 68 ms | 14 ms |
| The outbox inserted a million posts into two B-trees | One is a hash map, and the other is built from sorted entries | `bench timeline`, open | 4.0 s | 1.8 s |

The two `timeline` rows are single runs side by side. `status` without a daemon, which no change targets, went from
630 to 155 ms, so load alone can explain a factor of 2 to 4 in the other rows.

A second pass, at a load of 35 to 110, added revocations, joins, direct sync and whole exports to the benchmark:

| Cause | Change | Operation | Before | After |
| --- | --- | --- | --- | --- |
| A rename waited for one post in each feed | The first 64 feeds at once, the others in the background, from a stored cursor | `PUT /v1/profile` | 853 ms | 16 to 24 ms |
| A prefix search visited every ID | The ID index hashes 48 bits, which a displayed ID covers | `GET /v1/posts/PREFIX` | 12 ms | 5 ms |
| The large feed and 2,000 small ones did not fit 192 MiB, and evicted each other | 256 MiB | `DELETE /v1/devices/KEY` | 2.3 s | 0.19 s |
| The same | The same | `POST /v1/sync` | 1.5 s | 16 ms |
| Each connection answered every used device invite again, until the upload rate limit refused receipt requests | Exponential backoff | `post` on the small store, no daemon, nine linked devices | 1.1 s | 35 ms |

Still growing: a command without a daemon opens a channel for every feed, and costs about 55 µs a feed with no peak in
its profile. One that reads or writes the large feed loads its graph (0.6 s), and one that searches for a post reads its
metadata (0.45 s). Only a graph that is used from disk would make those constant; that was not built. ID prefixes in the
snapshot would avoid the metadata read, but add 4 MB to every start. A key revocation must post a notice in each feed.

## The download window

[live-posts.md](live-posts.md) describes what replaced this window.

A fixed 2 MiB window cannot exceed 52 MB/s at a 40 ms round trip. When the device is the bottleneck, it also waits in
the gateway's queue ahead of live posts. The window now follows the queueing delay, between 512 KiB and 12 MiB. A window
computed from the commit rate was rejected on paper: a slow disk looks like a queue, and collapses it.

`bench new-device --core-counts 4 --round-trips-ms 40,40,40 --post-count 500000`, the three variants side by side:

| Variant | Transfer, s | Live p50, ms | Live p99, ms |
| --- | --- | --- | --- |
| Fixed 2 MiB, in an older build | 14, 15, 18 | 204, 247, 277 | 562, 535, 750 |
| Adaptive, with one more verification thread for live posts | 35, 25, 12 | 119, 91, 70 | 404, 544, 185 |
| The same, shrinking only from the third delayed sample | 29, 31, 10 | 152, 99, 94 | 481, 691, 250 |

The expected gain was throughput. The measured one is half the live latency, at up to twice the transfer time: a device
that is short of CPU reads late, so the window shrinks. It stays because live posts matter more. Its growth on a fast,
idle machine has only a unit test. The third-sample filter shows no gain here and is kept for links with jitter. The
extra thread was not measured alone.

The transfer misses 1.5x its floor at every core count. A million posts take 25 to 32 s of CPU, of which verification
alone is 14 to 19 s. A third of the profile is the event loop: ID lookups, decoding and hashing. That one thread bounds
the rate from about 3 cores on. [The next section](#the-sender-and-the-loop) has what followed.

A wrong first benchmark: `init --link` fetches for 5 seconds even with `--offline`, so part of the transfer came before
the timer. The devices are now linked before the person follows the feed.

## The sender and the loop

With decoding in jobs ([ingest.md](ingest.md)), the device's loop took 3.5 µs a post, and the serving relay's took 10.3.
The relay rebuilt each post, hashed it twice, found its ancestors by ID and copied the chunk byte by byte. Encoding from
the graph by log index (b653fd5) writes the same bytes in 1.9 µs. Those are single runs on a busy machine; on a quiet one
it takes 1.3.

- **The price** is the ID check of each post that is sent. Checksums stay. Only the first post of a read is rehashed: a
  receiver refuses a post whose damage passed the checksum, so the next read starts there. Encoding in jobs would have
  kept every check, but a stream's encoder is serial and its window needs the size at once; that was not built.
- **Memory rose with the speed**, to 299 MB. The allocator kept the decoded posts' pages for each of twelve threads;
  threads of their own for decoding, with jobs of 1 MiB, gave 251 MB (4f98050; single runs). Quiet runs then peaked at
  227 to 286 MB, so a device's uncommitted input went from 12 to 8 MiB (b69f911): 240 to 241 MB in three quiet runs. Purging
  free memory after 100 ms saved 10 to 26 MB more. It was not adopted, because a device would fault pages in for each
  sparse delivery.
- **The key cache** first held 7,168 keys, and the feed has 8,000. It was emptied again and again, which cost about 1 µs a post.

About half of the device's remaining loop time is lookups and insertions in the ID table, on 4 KiB pages.

## Stalls

Loading a million-post graph blocked the loop for the whole load, about 1 s on a busy machine. In a job (979ba90) it
blocks for 0.05 to 0.06 ms (`bench reopen`, three runs). `get_graph` has about fifty synchronous callers, so it still works
and blocks, and only the entry points wait for the job: channel messages, `Open`s, receipt requests and the main API calls.
A job that finds damage reports none, because compaction may have moved its records. Half of the simulator's machines
load every graph this way. The compact idle channel, added at the same time, dropped a parked upload until a10c2d1.

The ID table also doubled in one step. It now moves 32 entries for each append; that was not timed.

## Disk use

`bench disk-use`, bytes a post beyond the body: 111 to 115 in batches, and 142 for single posts on relays and followers.
The author of single posts had 1,143, and has 150 since its receipts left the log ([device-cost.md](device-cost.md)).

An author who runs `tangle post` without a daemon still had 421 over 1,000 posts: each command stores the outbox's bound
twice and the feed's overview once, and compaction began only at 4 MiB of garbage and half of the segment. Moving those
records out of the log too would have needed a proof that they still match it. Instead a device compacts from a ninth and
64 KiB on, which bounds every kind of garbage: 109 to 159 bytes between posts 2,000 and 4,000. Relays, at 147, need none
of that copying.
