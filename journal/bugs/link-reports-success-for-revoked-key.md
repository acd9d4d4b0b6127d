# link_reports_success_for_revoked_key

**Found by** a model that tested the clients.

**Symptom.** `init --link` with the ticket of a revoked device printed "This is now a device of" and exited 0, although
the new key was dead.

**Cause.** The command did not read `is_revoked` from the status that it had fetched.

**Fix.** It fails with the cause and the next step.

**Test.** `tests/cases/keys/link_reports_success_for_revoked_key.py`.
