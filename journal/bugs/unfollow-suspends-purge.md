# An unfollow suspends a purge

**Found by** a model that tested real processes.

**Symptom.** Once the admin had unfollowed the feed, late posts of the purged member stayed.

**Cause.** A purge acts when the log grows, and nothing synced the feed.

**Fix.** An open purge is a reason to sync its feed.

**Test.** `unfollow_suspends_purge`, and `a_purge_of_an_unfollowed_feed_removes_late_posts_after_a_restart`.

**Cost.** The texts of such a feed are evicted only after the purge has ended, which the device notices at the first post after
30 days. A full disk still deletes the feed.
