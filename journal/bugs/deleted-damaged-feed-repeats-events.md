# Leaving a damaged feed and joining again repeated its events

**Found by** the simulator, with seed 907 and the workloads `events,invites,device-damage` at 8dab55d.

**Cause.** The deletion of a feed records the messages that a stream may have read, and took them from the log. A repair had just
removed 18 posts from it.

**Fix.** The deletion also records the posts whose arrival numbers the repair has kept. With only this change, that seed passes.

**Test.** `a_feed_that_is_deleted_while_damage_holds_its_posts_repeats_no_event`. Its first version passed without the fix, because the
device that signs the departure syncs the feed before it deletes it.

**Cost.** Eight bytes for each such post.

**Limit.** The posts of a record with a damaged head are known only by their signatures, and can still repeat after such a deletion.
