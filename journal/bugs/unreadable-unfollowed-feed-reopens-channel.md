# unreadable_unfollowed_feed_reopens_channel

**Found by** the simulator, in seed 13106483 at e47660e.

**Symptom.** A device whose reads failed opened and closed an unfollowed feed's channel once per round trip.

**Cause.** The audit took a failed read for missing posts. The digests matched, so the channel was delivered without a read, which made
the audit due again.

**Fix.** After one upload, a failed read parks the tangle for `READ_RETRY_INTERVAL`.

**Test.** `the_audit_of_an_unreadable_feed_backs_off` in `crates/tangle-device/tests/device/damage/read_errors.rs`.
