# read_errors_postpone_store_repair

**Found by** the simulator, in seed 13106937 at e47660e.

**Symptom.** After ten minutes of read errors, an idle device had not repaired a damaged feed 5,000 s later.

**Cause.** The store has no clock, and backed off for up to 16,384 calls of `poll_job`, which no timer made.

**Fix.** The backoff counts calls of `retry_failed_read`, which the owner makes on a timer. It ends as soon as the failed read works again,
so a lasting bad sector does not cost a scan of the whole feed twice a second.

**Test.** `a_repair_resumes_when_the_read_errors_end` in `crates/tangle-device/tests/device/damage/read_errors.rs`.
