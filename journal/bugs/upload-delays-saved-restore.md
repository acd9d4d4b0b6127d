# upload_delays_saved_restore

**Found by** a model that tested the fixes of repairs and restores.

**Symptom.** At 5 Mbit/s, a restore stayed unsaved for the 46 s of an unrelated upload of 25 MiB.

**Cause.** [The fix for older relays](old-relays-save-restore-without-text.md) waits for all transfers of the channel, not only for the restore's bytes.

**Fix.** That wait is gone, with the support for relays from before 90e0eba8. A restore's receipt counts like any other.

**Test.** `tests/cases/erasure/upload_delays_saved_restore.py`.
