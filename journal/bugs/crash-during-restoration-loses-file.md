# crash_during_restoration_loses_file

**Found by** random kills and damage on a real daemon that published offline.

**Symptom.** A log lost its last commits, and the next process was killed after 50 ms. One unsaved post then had neither its text nor
its file, and `delivery_problem` advised deleting it, although its copy was intact.

**Cause.** The first commit restores the headers and removes the evidence of the damage. The parts follow in later commits, and only
memory said that they were due.

**Fix.** Each start compares the parts of the copied posts with the log.

**Test.** `a_restoration_continues_after_a_crash_at_any_step` in `crates/tangle-store/tests/store/copies.rs`.
