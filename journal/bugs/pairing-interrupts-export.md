# pairing_interrupts_export

**Found by** a model that tested the fixes of commands and roster forks.

**Symptom.** An export through the server of `device invite` failed 5 s after the pairing.

**Cause.** That server waited for its commands only as long as a daemon that is told to stop.

**Fix.** After its pairing, the command waits for them until a signal.

**Test.** `tests/cases/keys/pairing_interrupts_export.py`.
