# unfollow_breaks_idempotent_retry

**Found by** a model that tested the API's retries.

**Symptom.** The retry of a saved post got a 404 after another device had unfollowed the feed.

**Cause.** `publish` checked that the feed is followed before it looked up the key.

**Fix.** It looks up the key first, as an edit does. A feed that was left and deleted has no post to return, and stays a 404.

A full disk also deletes an unfollowed feed. The answer is then built from the request and the key's record, which has the post's timestamp for that.
A record of an earlier release lacks it, so its retry is refused until a follow.

**Cost.** 7 bytes for each key.

**Test.** `tests/cases/storage/unfollow_breaks_idempotent_retry.py`, and `short_texts_keep_disk_full.py` beside it.
