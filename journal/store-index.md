# The store's index: a merge tree of our own, beside the log

## Problem

Format 1 kept the location of every record in memory, and wrote all of it twice as a snapshot between two commits. On a
relay's share after two weeks that stalled commits for 490 ms. The snapshot was also the only copy of old values, so it
could not be discarded and rebuilt. Compaction merged records only within a segment. Paged graphs additionally needed a
place for their pages that a crash leaves consistent with the log.

## Two engines on the `Disk` trait

Commit c871b48 has both (`cargo test --release -p tangle-store --lib compare_engines -- --ignored --nocapture`): the tree, and
redb 5 with quick repair. Each has 16 MiB of cache and takes 100 durable batches for 4,500 feeds with Zipf 0.7 traffic.
*Locations* are 2 million rows of 13 bytes, a relay's day. *Pages* are 30,000 writes that each add 3.5 kB and replace ten
rows of 1 kB. Counts were the same in three alternating runs. CPU ranges are from a heavily loaded machine.

| | Locations: tree | Locations: redb | Pages: tree | Pages: redb |
| --- | --- | --- | --- | --- |
| Written, MB | 229 | 3,004 | 1,311 | 746 |
| Write calls | 434 | 733,426 | 1,471 | 182,004 |
| CPU to fill, s | 5.5–6.0 | 11.8–12.2 | 3.5–4.4 | 3.1–3.2 |
| Files, MB | 44 | 143 | 164 | 285 |
| Reads for the first 100 lookups after a kill | 232 | 191 | 222 | 208 |
| Reads a lookup, later | 0.69 | 0.72 | 0.96 | 0.74 |
| CPU a lookup, µs | 6.0–6.1 | 5.1–5.5 | 3.2–3.9 | 3.8–5.3 |

Both open at once after a kill, and both wrote identical bytes in two runs; we had wrongly expected redb not to. redb
wins on pages and loses badly on small rows, where each batch rewrites a leaf for every feed.

Damage decided. After one inverted byte, in 300 trials, the tree always returned an error. redb returned a wrong or absent
row 94 times, panicked or failed to open 31 times, and never returned an error from a read. An absent row would be a
missing revocation, and a checksum inside the value cannot detect absence. redb's WebAssembly size was not measured.

## Decisions around it

These were decided by arithmetic, and their alternatives were not built.

- **Two trees.** Pages are far larger than the locations of compacted records. Apart, a location lookup stays in
  cache, and rebuilding either leaves the other.
- **Tangles and values stay in memory.** Inventories ask for every count and digest, and 65,000 tangles do not grow with age.
- **A catalog, not tombstones.** Deleting a segment deletes its `delete value` and `drop tangle` records. The catalog has
  their result, and is written only by compactions.
- **Epochs, not deletions, for truncation.** Applying a record then never reads the disk, and a rebuild can scan in any order.
- **Packs are separate files.** Compaction used to append to the log, which put it in the commits' queue.
- **Fresh rows need no tombstone.** Each live post adds a location that compaction deletes. A flag on rows that shadow
  nothing lets the two cancel in the first merge that has both.
- **Digests in a relay's commits.** A crash otherwise opens one graph for each recently written feed. Compaction drops the
  32 bytes again. On a device they broke the limit of 200 bytes a post, and 30 graphs open quickly.

## A million live posts

One run of a store alone, with a relay's options, 4,500 Zipf feeds and one post a commit, on tmpfs at a load of 70 to 90:

- Opening after a kill replayed 2 MB, with 384 reads in 24 to 32 ms.
- The busiest feed's 25,760 posts took 1,163 reads. Its posts in the last segment take one each.
- Completing a maintenance task took up to 38 ms on the node's thread, because it freed the flushed rows there. With that in
  a job, it took at most 0.7 ms.
- The call that starts a task took up to 9 ms in one run and 15 ms in the next. It encodes each changed tangle. Building
  those rows in bulk showed no gain at that load.

## Space

Graph pages repeat each post's ID and edges. In the test of 1,000 single posts with eight parents, that took the bytes
beyond the body to 255, against a limit of 200. Encoding the entries of pages and of packs against the previous entry gave
212: 122 in packs, 64 in pages, and the rest in the uncompacted end of the log and fixed files. Compacting that end at
shutdown brings it under 200. Storing each ID only once would save 32 more, and was not built: a page would need up to
32 log reads, or a lost record would cost the IDs of all of its descendants.

## What failed

- A torn frame followed by torn padding looked like a durable frame with a successor. The simulator found it in 2 of 600
  seeds; failing each call of a fixed workload had not.
- Erasing in place right after a compaction let a crash bring the bytes back from the compaction's source. A randomized
  test found it. Erasure now waits until no second copy can exist.
