# self_cascade_revokes_last_manager

**Found by** a model that tested the clients.

**Symptom.** A phone revoked itself with `--cascade`, and with it the only other `manage` device, without `--force`.

**Cause.** The check counted the `manage` keys before the cascade.

**Fix.** The device list has `added_by`, and the check leaves out every key that the cascade would revoke.

**Cost.** None.

**Test.** `tests/cases/cascades/self_cascade_revokes_last_manager.py`.
