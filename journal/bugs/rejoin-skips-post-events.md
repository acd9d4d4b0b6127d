# rejoin_skips_post_events

**Found by** a model that compared the simulator's checks with those of 7edd28b.

**Symptom.** After a restart, leaving and joining again, a post that no stream had read came only as `post_update`. The simulator exempted it.

**Cause.** The fix for [rejoin_repeats_events](rejoin-repeats-events.md) kept the streams' progress in memory, and so counted every
message from before the start as read. It also counted those whose events were postponed.

**Fix.** The progress is an unsynced value. The deletion records each message with the sequence number of its event, and takes a number
itself. The first reader after it removes the records above both the progress and its own cursor, which covers a lost value. A stream
also ignores the records above its position at the deletion, or at its start. The simulator's exemption is removed.

**Cost.** One write without a sync for each batch of new events, 16 bytes for each recorded message, and a pass over the arrival index
for each deletion.

**Tests.** `crates/tangle-device/tests/device/events.rs`.

**Later.** Two clients could hold the same event ID although only one had had an event. [The ID now carries that](../event-cursors.md).

**Failed attempt.** At first the deletion did not commit the progress. The simulator then repeated an event after a power loss
during the next read. That remains possible if an earlier power loss has reverted the progress before the deletion.

**Rejected.** A commit before each event would add a sync to each delivery, and stop the streams on a full disk. State in the event ID
would break the programs that read it as a number.
