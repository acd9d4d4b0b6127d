# blocked_follow_output_freezes_device

**Found by** a model that tested the command line and the local network.

**Symptom.** A script that read `log --follow` and ran `post` for each line deadlocked without a daemon, and `log` ignored SIGTERM.

**Cause.** A write to the full pipe blocked the thread that also runs the API server and the signal handlers.

**Fix.** `log` writes on a blocking thread, and handles signals during the history too.

**Failed attempt.** The final write of an empty buffer waited for the lock of stdout, so SIGTERM still did not end the command.

**Elsewhere.** `log --all`, `export -` and `download --output -` serve no API. Without a daemon, other commands take their turn after them.

**Test.** `tests/cases/commands/blocked_follow_output_freezes_device.py`.
