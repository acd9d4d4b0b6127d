# quota_reload_stalls_upload

**Found by** a model that tested the limits.

**Symptom.** After SIGHUP raised a storage limit, a refused post stayed unsaved for 59 s.

**Cause.** The device waited for the refusal's retry time, and nothing told it of the change.

**Fix.** When its limits change, a relay closes with `resync` each channel whose uploads it has refused, as gateway or as
home. Devices of earlier releases reopen those too.

**Cost.** One more opening of each refused channel for each change of the limits.

**Test.** `tests/cases/transfers/quota_reload_stalls_upload.py`.
The simulator's workload `quotas` and `uploads_past_a_rate_or_storage_limit_are_refused_and_kept` hid the bug by a restart, and now
raise the limit in place.
