# revoking_manage_device_omits_recovery

**Found by** a model that tested the page.

**Symptom.** A stolen `manage` device got the same dialog and output as any other. It revoked the owner's device in
return, whose banner gave no next step.

**Cause.** Only the manual named the 24 words. A live `manage` device could not even recover in its own data directory.

**Fix.** The dialog, the revoked device's banner and `device revoke` lead to the recovery. That works in place while
another `manage` key can revoke this one.

**Test.** `tests/cases/keys/revoking_manage_device_omits_recovery.py`, and "a stolen manage device leads to the 24
words, and so does a revoked one" in `tests/clients/theft.test.js`.

**Cost.** None.
