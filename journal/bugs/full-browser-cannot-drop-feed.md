# full_browser_cannot_drop_feed

**Found by** a model that tested the clients.

**Symptom.** One feed filled a browser's quota. An unfollow failed with 500, and after a reload the feed was followed and filled the quota again.

**Cause.** The marker that records an unfollow while the store cannot commit existed only on native platforms.

**Fix.** A browser writes it too, as an empty named file. That changes only the padded table of names, so it needs no quota.

**Later.** Zeroing frees no quota, so the failed commit kept failing until a reload discarded it, as in
[short_texts_keep_disk_full](short-texts-keep-disk-full.md). The page offers only to leave a feed, which is a post, so the unfollow
needs the API.

**Test.** `tests/cases/page/full_browser_cannot_drop_feed.py`.
