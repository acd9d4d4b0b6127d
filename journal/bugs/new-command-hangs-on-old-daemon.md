# new_command_hangs_on_old_daemon

**Found by** a model that tested the upgrade.

**Symptom.** Beside a daemon of 0.1.1, every command waited 120 s for the lock.

**Cause.** A status that could not be parsed counted as no answer.

**Fix.** The probe tells a daemon that does not answer from one whose status has another shape. The second is an
immediate error that says to restart the daemon.

**Test.** `tests/cases/upgrades/new_command_hangs_on_old_daemon.py`.
