# sync_passes_with_pending_key_revocation

**Found by** a model that tested the clients.

**Symptom.** `sync` exited 0 while a revoked key still worked in an unfollowed feed.

**Cause.** `is_current` omits unfollowed feeds, and the command never read the access warnings.

**Fix.** `sync` waits until no revocation or removal is pending, fails with that warning if it stalls, and prints the
other warnings.

**Failed attempt.** Waiting for `is_uploading` was not enough. While the device downloads the feed before its key
notice, it uploads nothing.

**Test.** `tests/cases/keys/sync_passes_with_pending_key_revocation.py`.
