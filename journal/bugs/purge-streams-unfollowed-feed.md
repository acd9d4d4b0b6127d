# purge_streams_unfollowed_feed

**Found by** a model that tested the previous fixes.

**Symptom.** After a purge, the event stream delivered the new posts of a feed that the admin had unfollowed.

**Cause.** A stream had an event for each arrival, and a purge, a deletion check, an upload or a key notice syncs an unfollowed
feed.

**Fix.** The device stores its sequence number at an unfollow. A stream defers the feed's later `post` events until a follow, and
drops its updates, which the follow repeats. A plain filter would have lost those events for good, and those that a lagging client
had yet to read.

**Test.** The case of this name, and `the_events_of_an_unfollowed_feed_wait_for_a_follow`.

**Cost.** One stored value for each unfollowed feed, and one for each withheld message that a stream has passed.
