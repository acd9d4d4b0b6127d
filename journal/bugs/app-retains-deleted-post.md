# app_retains_deleted_post

**Found by** a model that tested clients and apps.

**Promise.** ERASE-2, ERASE-3.

**Symptom.** An app with its own data directory kept the texts that its person or the app itself had deleted, with no end.

**Cause.** The store compared only the identity to find the author's devices, and waited for a user whom an app does not have.

**Fix.** An app retains only the posts that it signed and another key erased. Its period starts at once.

**Test.** `tests/cases/devices/app_retains_deleted_post.py`, and `an_app_with_its_own_directory_erases_and_restores_like_a_device`.

**Cost.** None.
