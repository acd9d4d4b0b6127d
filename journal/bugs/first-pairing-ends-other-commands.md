# first_pairing_ends_other_commands

**Found by** a model that tested the command line and the local network.

**Symptom.** A second `device invite` exited 0 with a ticket that failed once the first had paired, and `log --follow` ended then too.

**Cause.** They took the server of the first `device invite` for a daemon.

**Fix.** `api.json` marks that server, and long-running commands take their turn after it.

**Rejected.** `is_temporary` would also let `device invite` use the server of a `sync`, which ends before the pairing.

**Cost.** Beside an unused invite and without a daemon, those commands fail after 2 minutes.

**Test.** `tests/cases/keys/first_pairing_ends_other_commands.py`.
