# Two alerts could not fire

- **Found by:** A model that tested the operator's tools.
- **Symptom:** `TangleFleetLogHasNoLeader` stayed silent in view 0, and `TangleRostersDiffer` for a fork of equal versions.
- **Cause:** The first took view 0 for a log that had not started. No metric showed a fork.
- **Fix:** The metrics `fleet_log_started` and `roster_forked`, and the alert `TangleRosterForked`.
- **Test:** `tests/cases/operator/leader_alert_misses_first_view.py`, `tests/cases/operator/roster_alert_misses_fork.py` and `monitoring/alerts.test.yml`.
- **Cost:** None.
