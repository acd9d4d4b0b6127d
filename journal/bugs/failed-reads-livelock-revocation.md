# failed_reads_livelock_revocation

**Found by** the simulator, with seeds 9303273, 9400551 and 9401897.

**Symptom.** Revoking a device never returned while reads failed.

**Cause.** A job's error went to one call. The revocation ignored it, was parked by the next unreadable feed, and on its
repetition started the first read again.

**Fix.** A parked step gives the errors that it got back to the store, so its repetition gets them again.

**Cost.** None known.

**Test.** `a_step_that_ignores_failed_reads_ends`.
