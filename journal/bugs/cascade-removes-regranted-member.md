# cascade_removes_regranted_member

**Found by** a model that tested the fixes.

**Symptom.** During a long download, a stored cascade removed a member whom the owner had granted a role again.

**Cause.** It ran after each commit, so its removal was concurrent with a grant later in the same download.

**Fix.** The device stores the first unexamined index, and runs the cascade once the feed is synced.

**Cost.** A removal waits for the gateway's backlog, and up to 5 s for a peer or a home that has not caught up. It still beats a
grant that the device has not received by then.

**Test.** `tests/cases/cascades/cascade_removes_regranted_member.py`.
