# revoked-sync-skips-upload

**Found by** a model that tested the fixes

**Symptom.** `tangle sync` on a retired device uploaded none of its valid offline posts, and advised a new data
directory.

**Cause.** Every wait for the relays ended once the device knew of its revocation. Since homes ask for final heads, the
upload starts only after that.

**Fix.** The wait goes on while posts are unsaved or an upload runs. The error counts the unconfirmed posts.

**Cost.** A revoked device whose posts are refused waits until the stall timeout of 15 s.

**Test.** `tests/cases/keys/revoked_sync_skips_upload.py`, which its finder saw fail before the fix.
