# app_key_reports_as_person

**Found by** a model that tested the clients.

**Symptom.** An app with its own data directory filed reports in its person's name. They outlasted its revocation, and
20 of them hid the person's own.

**Cause.** Each kind of annotation checked the signer's level by itself, and reports did not.

**Fix.** Annotations are denied to apps by default. `publish_annotations` signs only reactions with an app's key, and
`list_annotations` ignores all others, also those that are already stored.

**Test.** `tests/cases/devices/app_key_reports_as_person.py` and `app_exceeds_its_scope.py`, which calls every route
with a token and with a key.

**Cost.** Reports that apps have filed are no longer listed.
