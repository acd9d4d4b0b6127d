# device_revoke_says_app_key_stays

**Found by** a model that tested the clients.

**Symptom.** `device revoke` listed the device's app keys as staying, although they lapse with it.

**Cause.** The text was chosen by `--cascade`, and not by the state of each key.

**Fix.** It uses each key's `is_revoked`.

**Test.** `tests/cases/keys/device_revoke_says_app_key_stays.py`.
