# failed_reclamation_ends_write_retries

**Found by** simulator seed 9501887.

**Symptom.** A device's disk was full while it deleted a left feed. After space had returned, it never wrote again, and so was
never current.

**Cause.** A retry that commits only a drop reports no failure, and leaves the next retry to the maintenance that frees the space.
If that maintenance failed, nothing was left to start one. A relay retries at every tick, and was not affected.

**Fix.** The device retries on its timer for as long as the store has a write error.

**Test.** `writing_resumes_after_the_maintenance_behind_a_drop_has_failed` in `crates/tangle-device/tests/device/full_disk.rs`.

**Cost.** None.
