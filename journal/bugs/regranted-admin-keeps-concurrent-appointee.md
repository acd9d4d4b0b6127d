# regranted_admin_keeps_concurrent_appointee

**Found by** a model that tested the previous fixes.

**Symptom.** An admin who was removed and granted again in the predecessor kept a concurrent appointee.

**Cause.** The plan compared only the present roles, which were equal.

**Fix.** The removal of an admin is copied as long as the later grant has no copy. That is the history that arises if the two
arrive apart. What the admin has signed under the later grant is kept.

**Test.** The case of this name.
