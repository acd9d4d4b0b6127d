# reader_quota_ignores_detached_bodies

**Found by** a model that reviewed the code.

**Symptom.** A reader could upload headers without bodies and then the bodies, far past its 512 KiB a day.

**Cause.** A detached body counted as 0 bytes, and a later body only against the storage quota.

**Fix.** In the daily quotas of readers and identity posts, a detached body counts with its declared size, as parts do.

**Cost.** Such a body counts twice against the storage quota.

**Test.** `a_readers_detached_bodies_count_against_its_daily_quota`.
