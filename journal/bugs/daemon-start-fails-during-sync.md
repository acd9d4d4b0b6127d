# daemon_start_fails_during_sync

**Found by** a model that tested the command line and the local network.

**Symptom.** `tangle daemon` exited 1 beside a `sync` that took over 3 s.

**Cause.** It took any holder of the lock for another daemon after 3 s.

**Fix.** It takes its turn like any command, unless `api.json` names a server that runs until it is stopped.

**Test.** `tests/cases/commands/daemon_start_fails_during_sync.py`.
