# stale_leader_reports_lost_roster

**Found by** a model that tested the fleet log's backoff.

**Symptom.** A deposed leader took an ordinary addition for a lost roster, and no feed was current.

**Cause.** It believed for over a minute that it led the log.

**Fix.** It [steps down](stale-leader-blocks-recovery.md) after the base timeout.

**Test.** The case of this name.

**Cost.** The report is still not confirmed by a quorum, so the window is shorter, and not closed.
