# linked_device_keeps_unfollowed_texts

**Found by** a model that tested the eviction of unfollowed feeds.

**Symptom.** A device that was linked after an unfollow downloaded the feed to post a key notice. It kept all texts, also deleted ones.

**Cause.** An unfollow created a sweep only if the store had the feed, and the end of a temporary sync only resumed an existing sweep.

**Fix.** The end of a temporary sync starts the sweep of an unfollowed feed that has none, as a restart did already.

**Cost.** None.

**Test.** `tests/cases/storage/linked_device_keeps_unfollowed_texts.py`.
