# restore_wait_ends_at_reconnect

**Found by** a model that tested `undo`.

**Symptom.** The connection dropped during a restore, which then reported texts as missing that arrived a moment later.

**Cause.** The wait ended when no channel was transferring bodies, which also holds between two connections.

**Fix.** It also continues while a relay is expected, the feed's channel has not synced and a body is missing.

**Cost.** A restore that is made while the device connects waits for that, within its 30 s. Offline it still returns at once.

**Test.** `tests/cases/erasure/restore_wait_ends_at_reconnect.py`.
