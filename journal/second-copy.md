# A second copy of unsaved posts, and repairs that sign nothing

## Problem

Damage and repair caused 45 of 481 recorded bugs. The only copies of unsaved posts shared a log with data that can be fetched again, so
the log grew special cases: copies of record heads, copies of roots, records that compaction must not merge, and a second sync.
None saved a post whose own bytes were hit. `doctor --repair` then signed its descendants again, which overrode later changes.

## Options for the copy

| Option | Verdict |
| --- | --- |
| In the file `unsynced` | Built earlier. Erasing a text took a rewrite: 199 for 200 saved posts |
| A second record in the log | Not built. A lost segment or a truncated tail takes both |
| One file for each post or feed | Not built. Each post would cost a directory sync, and a browser has a fixed pool of files |
| One append-only file, zeroed in place | Not built. One post that a relay refuses for weeks would let it grow without a bound, and a browser cannot punch holes |
| The same, with first-fit reuse of zeroed ranges | Chosen. An online device rewrites one block |

A post's header, body and slices are separate records. An erasure can then keep the header, and damage to both copies of a text does
not strand the later posts.

## The order of the writes

Writing the copy beside the commit would hide its sync. A crash could then leave a copy without its commit, and restoring that post
without its idempotency key would let a retry publish it twice. So the copy follows the commit's sync, and a copy that the log lacks
always means damage. Its sync replaces the one that confirmed an own commit, so the review's estimate of one more sync was wrong.

Erasure has the opposite order: the copy is durably zeroed before the commit that erases. Recovery then needs no rule for it.

## Cost

A daemon with three local relays published encrypted posts of 200 bytes. The dev builds ran alternately, three times each, on ext4 and
a busy shared machine, so the times are only indications. System calls were counted with `strace`, and disk writes by `/proc/PID/io`.

| | Before | With the copy |
| --- | --- | --- |
| `fdatasync` calls for 100 saved posts | 203 | 203 |
| `pwrite64` calls for them | 488 to 498 | 693 to 701 |
| Bytes written to the disk for a saved post | 25,300 | 16,800 to 17,200 |
| Median time of a publish | 2.5, 9.7 and 10.3 ms | 3.7, 6.0 and 4.8 ms |
| Publishing 20,000 posts offline | 0.93, 1.57 and 1.38 s | 1.30, 1.49 and 1.26 s |
| Disk space of an unsaved post's copy | 0 | 716 bytes |
| Memory growth for each of those posts | 585 to 589 bytes | 803 to 808 bytes |
| `tangle status` with 20,000 unsaved posts | 39, 100 and 58 ms | 144, 128 and 84 ms |

The memory is the index of the records. A start reads the file to build it, except for payloads above 64 KiB.

Without the head copies, a new store's index flushes fell at other sizes, and a test of the bytes for each post failed by 0.5%. Ending
those flushes at 16 KiB passed it, but left later values, such as an app's secret key, with one copy for longer. Above that size, a doubling
now flushes if a value with a new key has been written.

## Repairs

`plan_repair` turns stranded posts into drafts and lost actions, and nothing is signed until the user names a draft. Filtering the changes
that are safe to sign again had failed, because the lost post hides their ancestry. This also ends two findings that had no test: a repair
dropped file posts that had been deleted and restored, and a repair that failed partway published a deletion without its restore.

## Two seeds of the simulator

| Seed at 90e0eba8 | Cause |
| --- | --- |
| 11411461 | A relay refused a post, and a zeroed signature then took its only body. The copy now restores it (`a_lost_text_is_restored_from_its_copy`) |
| 14002172 | The check was wrong. A device left a feed, fetched it again, was revoked, and lost one post. The check dropped that post from the missing ones, since it had once been deleted with the feed, and so found no reason for its descendants to be held |
