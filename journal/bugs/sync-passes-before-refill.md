# sync_passes_before_refill

**Found by** a model that tested unfollowing.

**Symptom.** After an unfollow and a follow, `sync` exited 0 while most texts were missing.

**Cause.** The evicted texts are requested in steps, and the channel's `Synced` awaits only those that were requested before it.

**Fix.** The feed is not current during those steps. After the last one its channel is opened again, so its `Synced` awaits all texts.

**Cost.** One more round trip after such a follow, and the requests that were in flight are repeated.

**Test.** `tests/cases/fleet/sync_passes_before_refill.py`, and `a_feed_that_is_followed_again_is_current_only_with_its_texts` in
`crates/tangle-device/tests/device/eviction.rs`.
