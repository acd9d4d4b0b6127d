# short_texts_keep_disk_full

This bug is open. It is what remains of [unfollow_frees_nothing_on_full_disk](unfollow-frees-nothing-on-full-disk.md).

**Found by** the model that fixed that bug.

**Symptom.** After an unfollow on a full disk, posts are still refused. One run each, on a tmpfs of 8 MiB:

| Text size | Posts sent | Free after 20 s | A post succeeds |
| --- | --- | --- | --- |
| 20 bytes | 60,000 | 0 | Not even after a restart |
| 300 bytes | 30,000 | 1.2 MB | After a restart |
| 1,000 bytes | 12,000 | 5.0 MB | After a restart |
| 3,000 bytes | 4,000 | 7.6 MB | Without a restart |

**Cause.** Zeroing frees only whole blocks, an unfollow keeps the headers, and a compaction needs room for its pack. The failed commit
also keeps the feed's received posts, up to 64 MiB, until a restart. It fails for as long as they exceed what was freed.

**What a fix needs.** The store must discard a feed's received posts from a failed commit, and the device must delete a whole feed in
which its person has a role. Neither was attempted.

**Test.** `tests/cases/storage/short_texts_keep_disk_full.py`, which is expected to fail.
