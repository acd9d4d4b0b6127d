# thief_uses_up_carried_quota

**Found by** a model that tested the fixes.

**Symptom.** A stolen laptop used up the quota for other people's posts. After its revocation, the owner's posts stayed unsaved.

**Cause.** Those bytes were counted by identity, so a revocation could not free them.

**Fix.** They are counted by key, with the code, the reserves and the release of the quota for own posts.

**Cost.** Revocations can free up to 16 times `identity_storage_bytes` of such posts.

**Test.** `tests/cases/local-network/thief_uses_up_carried_quota.py`, which failed 2 of 5 runs before the fix.
