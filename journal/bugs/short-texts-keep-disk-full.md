# short_texts_keep_disk_full

It was what remained of [unfollow_frees_nothing_on_full_disk](unfollow-frees-nothing-on-full-disk.md).

**Found by** the model that fixed that bug.

**Symptom.** After an unfollow on a full disk, posts were still refused. One run each, on a tmpfs of 8 MiB:

| Text size | Posts sent | Free after 20 s | A post succeeds |
| --- | --- | --- | --- |
| 20 bytes | 60,000 | 0 | Not even after a restart |
| 300 bytes | 30,000 | 1.2 MB | After a restart |
| 1,000 bytes | 12,000 | 5.0 MB | After a restart |
| 3,000 bytes | 4,000 | 7.6 MB | Without a restart |

**Cause.** Zeroing frees only whole blocks, an unfollow keeps the headers, and a compaction needs room for its pack. The failed commit
also keeps the feed's received posts, up to 64 MiB, until a restart. It fails for as long as they exceed what was freed.

**Fix.** After ten failed commits, the device deletes each large unfollowed feed whole, with the audit of a feed that was left. The drop
takes the feed's posts and evictions out of the failed commit. Nobody has been told that those are stored.

**Not built.** Space in reserve for one compaction. The headers of short texts are most of their records, so a compaction would free
little, and each device would pay several megabytes for it.

**Limit.** With fewer than three relays the feed stays, since the device has the third copy of its saved posts.

**Tests.** The case of this name, and `a_large_unfollowed_feed_is_deleted_on_a_full_disk_and_returns_with_a_follow`.
