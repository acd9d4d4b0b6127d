# revoked_key_uses_up_strangers_quota

**Found by** a model that tested the devices.

**Symptom.** After a stranger's recovery, the revoked key uploaded one large file, and the new device could save nothing
more.

**Cause.** The identity's quota counted revoked keys apart, and the strangers' ledger did not.

**Fix.** A stranger's revoked keys share one further account of the same size, within the share of all strangers. A
revocation moves what its keys had uploaded there, as far as it has room, since a thief can as well fill the quota
beforehand.

**Test.** `tests/cases/devices/revoked_key_uses_up_strangers_quota.py`, and `a_revocation_frees_a_strangers_quota_once`.

**Cost.** A stranger who replaces a key can store 32 MiB more, once. The limit of all strangers is unchanged.
