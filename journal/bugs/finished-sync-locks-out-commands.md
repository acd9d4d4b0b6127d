# finished-sync-locks-out-commands

**Found by** a model that tested the fixes

**Symptom.** A finished `sync` that served a blocked `log` kept the store's lock, and later commands waited.

**Cause.** The temporary server removed `api.json` before it waited for the leases.

**Fix.** It keeps the file until it has the exclusive lock.

**Cost.** Commands that overlap without a pause keep a finished `sync` running.

**Test.** `tests/cases/commands/finished_sync_locks_out_commands.py`, which its finder saw fail before the fix.
