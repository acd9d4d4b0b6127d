# recovery_without_majority_uploads_nothing

**Found by** a model that tested the fix of [stolen_key_revokes_unconfirmed_recovery](stolen-key-revokes-unconfirmed-recovery.md).

**Symptom.** After a recovery through a relay that was not current, the device uploaded nothing, and the thief read on.

**Cause.** Without a current log, uploads began only once the device itself had found a `manage` key to revoke. Here the recovery key
had revoked them all.

**Fix.** They begin after a download if the log has any other `manage` key, revoked or kept.

**Test.** `tests/cases/keys/recovery_without_majority_uploads_nothing.py`, which its finder saw fail before the fix.
