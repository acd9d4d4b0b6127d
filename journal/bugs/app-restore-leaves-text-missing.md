# app_restore_leaves_text_missing

**Found by** a model that tested clients and apps.

**Promise.** ERASE-5, APP-1.

**Symptom.** An app with its own data directory restored its post, which was then `missing` everywhere.

**Cause.** The store credited an app key's posts to the key that had added it, also in the app's own store. So the app did not count as the restore's signer, and supplied nothing.

**Fix.** The store records the app keys whose secrets it holds, and `Owner::has_signed` compares the signing key with those. The approving device therefore retains a post that such an app deletes.

**Test.** `tests/cases/devices/app_restore_leaves_text_missing.py`, and `an_app_with_its_own_directory_erases_and_restores_like_a_device`.

**Cost.** One new value in the store, which 5e1c89f8 ignores.
