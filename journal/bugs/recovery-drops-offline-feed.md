# recovery_drops_offline_feed

**Found by** a model that tested the clients.

**Symptom.** A laptop created a feed offline and was revoked. After a recovery in place it no longer knew the feed, and
`doctor --repair` did not find it.

**Cause.** Its follow was concurrent with the revocation, and so ignored. The feed then counted as unfollowed, which the
repair skips.

**Fix.** An ignored follow still counts on the device that signed it, and a live key of that device signs it again.
Other devices cannot tell it from a thief's, so they follow such a feed only in `doctor --repair`.

**Cost.** The cached state of a feed list has a new layout, so the first start reads the whole list once.

**Test.** `tests/cases/keys/recovery_drops_offline_feed.py`, and
`a_revoked_device_keeps_its_offline_feed_and_a_repair_on_another_device_follows_it`.
