# upload_delays_saved_restore (open)

**Found by** a model that tested the fixes of repairs and restores.

**Symptom.** At 5 Mbit/s, a restore stayed unsaved for the 46 s of an unrelated upload of 25 MiB.

**Cause.** [The fix for older relays](old-relays-save-restore-without-text.md) waits for all transfers of the channel, not only for the restore's bytes.

**Open.** That fix stays, since without it restored texts were lost. No narrower wait was attempted. It needs the channel to tell whether the
relay may still request a given entry.

**Test.** `tests/cases/erasure/upload_delays_saved_restore.py`, an expected failure.
