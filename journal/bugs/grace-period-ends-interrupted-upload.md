# grace_period_ends_interrupted_upload

**Found by** a model that tested the documented limits on real processes.

**Symptom.** A retired laptop went offline during its upload, for longer than the grace period. The rest of its posts
never reached the feed.

**Cause.** The home had only a deadline, and could not tell the rest of that backlog from posts that were signed later.

**Fix.** The device names its final heads before the upload that starts its period, and the home stores them in the same
commit. Their past stays admissible, under the quotas. A device that does not know of its revocation yet gets the
refusal `FinalHeadsRequired`, which starts no period. It syncs, and so stops signing, and then names them. Up to 64
milestones keep what the home defers in memory small.

**Rejected.** Naming the present heads on every channel needs no refusal. But a device that is cut off before it learns
of its removal would go on signing beyond them.

**Cost.** Feature bit 3, a channel message and a refusal code. A removed member's upload starts 100 ms and a round trip
later on each connection. A home stores up to 8 KiB for each tangle and revoked uploader, for good. A thief can deliver
later what it had signed within its period. With a device, gateway or home of an earlier release, the deadline alone
applies.

**Test.** `tests/cases/keys/grace_period_ends_interrupted_upload.py`, and
`a_backlog_that_is_interrupted_for_longer_than_the_period_arrives_whole`.
