# crash_after_repair_skips_events

**Found by** the simulator, seed 12025937 at 31b5169.

**Symptom.** A device had a message, and a client that resumed its stream never got its `post` event.

**Cause.** A post that a repair removes keeps its sequence number, unless a reader passes that number before the post is back.
`renumber_lost_posts` then forgets the number, but the reader's batch did not wait for that commit. After a kill, the post returned
under its former number, below the client's cursor.

**Fix.** A batch waits for a barrier while any record of lost posts is uncommitted, also if another reader changed it.

**Cost.** After a repair, a stream waits for one commit. If the disk is full too, it waits until that commit succeeds.

**Test.** `messages_that_a_repair_removed_get_their_events_after_a_crash`.
