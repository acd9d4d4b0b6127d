# deletion_check_streams_blocked_person

**Found by** a model that tested the previous fixes.

**Symptom.** After a block, the event stream had the blocked person's new messages.

**Cause.** The deletion check syncs the unfollowed conversation, and each arrival had an event.

**Fix.** That of [purge_streams_unfollowed_feed](purge-streams-unfollowed-feed.md).

**Test.** The case of this name.
