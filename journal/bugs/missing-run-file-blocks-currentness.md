# missing_run_file_blocks_currentness

**Symptom and cause.** A restart without `CONFIG.run` ended currentness beside an absent relay, since the relay might have run on another volume.

**Fix.** The [fleet log](../fleet-log.md). A store on another volume has another ID, and counts only if the log has included it. So a missing file shows nothing.

**Test.** `tests/cases/fleet/missing_run_file_blocks_currentness.py`.
