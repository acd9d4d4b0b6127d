# One unreadable sector kept a device from revoking a key

**Found by** a model that tested the documented limits on real processes.

**Symptom.** With a lasting read error near the end of the log, `device revoke`, `doctor --repair` and `export` all failed with
"Input/output error", and gave no next step.

**Cause.** A start replays the end of the log, and a read error must not count as damage, since it may pass. Nothing let the user
decide that it would not.

**Fix.** `doctor --repair` first reads every file of the store. It replaces one that has unreadable sectors with a copy that has zeros
there, and the ordinary repair does the rest. The original stays under another name, and the error names the command.

**Test.** The case `bad_sector_blocks_revocation`, whose preloaded library fails the reads of one sector.

**Cost.** `doctor --repair` reads the whole store. Erasure does not reach the original file, so the user must delete it. A relay has
no such command; its disk is replaced instead.
