# carried_posts_use_up_strangers_quota

**Found by** a model that tested the devices.

**Symptom.** A stranger's device uploaded 42 MB of a vouched neighbour's posts unasked, and its own were then refused.

**Cause.** The strangers' ledger added the carried bytes to the uploader's own.

**Fix.** They have an account of their own for each stranger, within the share of all strangers. Charging the author was
rejected: a home charges posts before it verifies them, so forged ones would use up any identity's room.

**Test.** `tests/cases/devices/carried_posts_use_up_strangers_quota.py`.

**Cost.** A stranger can upload 32 MiB of other identities' posts beside its own. Texts and files that the home fetches
later still count as the uploader's own: `carried_file_uses_up_strangers_quota` is an expected failure.
