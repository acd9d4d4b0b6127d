# unfollowed_feeds_cannot_be_listed

**Found by** a model that tested the devices.

**Symptom.** A thief unfollowed a private feed. After a recovery no command gave its ID, without which it could not be
followed again.

**Cause.** The feed list had the ID, but no route returned it.

**Fix.** `GET /v1/feeds?include_unfollowed=true` does, and `feed list` prints each with the command that follows it.

**Test.** `tests/cases/devices/unfollowed_feeds_cannot_be_listed.py`.

**Cost.** A device that has never had the feed shows only its ID. The page does not list such feeds.
