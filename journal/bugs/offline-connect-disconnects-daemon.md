# offline_connect_disconnects_daemon

**Found by** a model that tested the clients.

**Symptom.** `tangle --offline connect` switched a running daemon offline.

**Cause.** The command sent its own `--offline` as the device's `is_online`.

**Fix.** With `--offline` it sends the state that the device has.

**Test.** `tests/cases/commands/offline_connect_disconnects_daemon.py`.
