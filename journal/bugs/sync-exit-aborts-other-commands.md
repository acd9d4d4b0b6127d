# sync_exit_aborts_other_commands

**Found by** a model that tested the clients.

**Symptom.** `log --follow`, `device invite` and a second `sync` that started during a `tangle sync` failed when it
ended.

**Cause.** `sync` serves the API while it runs, and other commands could not tell that from a daemon. The long-running
ones held no lease on it.

**Fix.** `sync` marks its `api.json` as temporary. A long-running command waits for its turn instead of using such a
server. `sync` itself now holds a lease like a short command, and a temporary server waits for all leases before it
stops.

**Cost.** A `sync` ends only after the commands that use it.

**Test.** `tests/cases/commands/sync_exit_aborts_other_commands.py`.
