# app_read_ends_unseen_retention

**Found by** a model that tested clients and apps.

**Promise.** ERASE-3, AUTH-9.

**Symptom.** A bot listed a page with its token. The person's next read mark then counted the deleted posts of that page as seen, and the last copy of a thief's deletion expired.

**Cause.** Every page recorded its erased posts as shown, whoever had asked for it.

**Fix.** The API reads an app's pages through `DeviceNode::read_for_app`, which records nothing.

**Test.** `tests/cases/devices/app_read_ends_unseen_retention.py`.

**Cost.** None.
