# events_check_rejects_missing_text

**Found by** the simulator, seeds 9611678, 9615568, 9618953 and 9619279 at 6eefbd6.

**Symptom.** "An event for a post which is no message", or on the next poll a repeated event, because the failure had not advanced the cursor.

**Cause.** A fault of the check. In each trace, a `publish` action had signed that post, in a personal feed. Outside the shared feeds,
the check took an empty text for an entry of the feed list, but a `missing` message has one too.

**Fix.** The check asks the reference model whether the post is a `content` post of a shared or personal feed, whatever its text. It now
also rejects an event for another kind of post in a shared feed.

**A similar fault.** In seed 9710394 at 8dab55d, the `erasure` check expected an edit's text on a device that had unfollowed the feed, and
synced it only temporarily. Like the check of bodies, it now applies to followers.
