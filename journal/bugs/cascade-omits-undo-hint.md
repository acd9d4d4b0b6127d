# cascade_omits_undo_hint

**Found by** a model that tested the clients.

**Symptom.** A thief changed posts through a device and an admin that it had added. `device revoke --cascade` did not mention `undo`.

**Cause.** The command searched only for the named key's changes.

**Fix.** After a cascade, it counts the changes of all revoked keys and admins, and advises `undo` without `--key`.

**Test.** `tests/cases/cascades/cascade_omits_undo_hint.py`, which its finder saw fail before the fix.
