# An erasure's sync took a commit's write error

**Found by** a model that compared the code with what the kernel guarantees.

**Symptom.** With a writeback error during an erasure, the API acknowledged a post that was gone after a restart.

**Cause.** Linux reports a writeback error once for each open file description. The maintenance thread and the commit thread
synced the last segment through the same one, so the erasure could get the error and the commit a success.

**Fix.** `Disk::overwrite_durably` changes bytes in place and syncs them, and `FileDisk` opens the file again for it.

**Test.** The case `erasure_consumes_fsync_error`, whose preloaded library models the kernel's rule. No failing device was used.

**Cost.** One `open` for each file in each step of an erasure.
