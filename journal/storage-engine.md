# Storage engine: a log of our own, not redb

## Problem

Ingest may cost 1.5x the CPU of batch verification, which leaves about 8 µs a post for everything else. A post may take
200 bytes on disk beyond its body, 64 of which are its signature, even if it arrives alone. A million-post feed must
open in a second, and the simulator needs a disk that it can crash. Earlier measurements had ruled out one random-key
insert per post (22,000 a second in redb, 549,000 in a plain log). The open question was whether one redb row for each
tangle and commit is good enough.

## Measurement

Commit 081d6bb has the comparison (`tangle-lab bench store --compare-redb`). Both sides commit durably to real files,
with 200-byte bodies and Zipf-distributed feeds. It favours redb 5.0: redb gets ready-made rows of 312 bytes a post,
while the log's figures include judging each post and encoding it. Ranges are of three runs on a shared VM.

| Feeds, posts a commit | Log: CPU µs a post | redb: CPU µs a post | Log: bytes beyond the body | redb: bytes beyond the body |
| --- | --- | --- | --- | --- |
| 1, 2,000 | 1.3–1.7 | 0.9–1.0 | 110 | 325 |
| 10,000, 2,000 | 6.9–9.5 | 8.6–10.3 | 120 | 305 |
| 10,000, 20 | 18–20 | 42–45 | 179 | 337 |
| 10,000, 1 | 133–227 | 225–357 | 142 | 333 |

With one hot feed redb is cheap, and speed alone would not have justified a log. Space decides: redb misses the limit
in every case, with the same entry size. The log also takes less than half the CPU at 20 posts a commit, which is
nearer to what a relay sees. The price is recovery, compaction and snapshot code of our own, so the tests fail every
I/O call of a workload in turn and invert every byte of a small store.

## Decisions inside the log

- **Log indexes instead of IDs.** Eight parents as IDs are 256 bytes, so self-contained records cannot meet the limit.
  Every reference of a valid post is an earlier entry of its tangle, and the key and identity follow from the key
  proof. The cost: reading a post needs the loaded graph, and a lost ID makes its direct children unreadable too.
- **The ID is stored although it is derivable.** 32 bytes buy loading a graph with no hashing and no bodies, and an
  end-to-end check of each post that is read.
- **No checkpoint digest in records.** It would cost 32 bytes and a sort of up to 8,000 heads for each commit. Digests
  are in the snapshot, and after a crash the tangles written since then are loaded to compute theirs.
- **Values live in the snapshot.** Keeping the log self-sufficient would need tombstones that outlive compaction. A
  second copy of the snapshot is simpler, and costs about 9 bytes for each record.
- **A random marker in each frame.** To tell damage from a torn write, recovery searches for a later frame. With a fixed
  marker, a post's body could contain a frame that recovery would accept without verification.
- **Truncate and reinsert on damage**, instead of leaving a hole. A hole would need its own cases in receipts,
  checkpoints and transfers. Truncation turns damage into missing ancestors, which sync already handles.
- **Rewrite the frame after a failed fsync.** Linux marks the pages clean, so a second fsync would succeed without
  writing them. The in-memory disk imitates this.

Only the redb alternative was built; the others were decided by the arithmetic given.

## Do the crash tests notice a missing sync?

Six sync calls on the write and recovery paths, and the truncation after a failed fsync, were removed
in turn. Six of the seven removals failed a test. The directory sync after a snapshot went unnoticed, because the
in-memory disk undid directory changes only as a suffix, as ext4 does. It now keeps or undoes each change
independently, and that removal fails too.

## Damage to the last commit

A damaged last frame cannot be told from a torn write, and recovery removed it silently. A relay then lacked posts that it
had given receipts for, and still counted as one that had kept its disk. No discard is provably safe with one sync a
commit: a marker written after the sync can be lost with the power, and syncing it would double the cost of a commit. So
every discarded tail is reported. That costs one reconciliation after a crash that hit a write.

Truncating at open would lose the report at a second crash, before the relay has recorded it. The first byte of the tail
therefore stays until the next frame overwrites it, and that frame holds the relay's record. Writing a snapshot first would
also work, but needs free space at open.
