# rejoin_repeats_events_after_faults

**Found by** the models that fixed the events of a feed that is left and joined again.

**Symptom.** After such a rejoin, a `post` event repeats if a record's head was damaged at the deletion, or after a power loss.

**Cause.** A repair knows the posts of a damaged head only by their signatures. The deletion recorded those, but events were compared by ID.

**Fix.** Events are compared by signature too.

**Cost.** If such a post's event was still postponed for a key, it can now come as `post_update`.

**Test.** `a_feed_that_is_deleted_with_a_damaged_record_head_repeats_no_event`.

**Later.** After a power loss, another client's first read removed the records above its cursor. [No read removes records now](../event-cursors.md).

**Rejected.** Keeping those records for every cursor below the deletion. A lagging client passes the same cursors after the deletion,
without the events, and would never get them ([rejoin_skips_post_events](rejoin-skips-post-events.md)).
