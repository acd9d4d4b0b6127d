# browser_failed_start_keeps_lock

**Found by** a model that reviewed the code.

**Symptom.** After one failed start, every tab got that error for good.

**Cause.** A rejected promise raises no `error` event, so the worker kept the lock.

**Fix.** The worker reports the error, and its tab replaces it.

**Test.** The case of this name.
