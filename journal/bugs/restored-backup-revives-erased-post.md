# restored_backup_revives_erased_post

**Found by** a model that tested the operator's tools.

**Promise.** ERASE-3, ERASE-4.

**Symptom.** A relay was restored from a backup that predated a deletion, after all homes had erased the post. The author's key could restore the text for another period.

**Cause.** A relay times the period from its own commit of the change. The other homes refused its offer of the copy, with the answer that they also give for a copy which they have.

**Fix.** A relay whose period has ended sends `Expired` before that answer, with the least age of the change. The sender counts its period as that old. Taking the refusal itself as the end was rejected: one relay with a short setting would have shortened the others' periods.

**Test.** `tests/cases/devices/restored_backup_revives_erased_post.py`, and `a_relay_that_is_restored_from_a_backup_starts_no_new_period_for_an_expired_deletion`.

**Cost.** One new message, which 5e1c89f8 ignores. The restored relay has the text until it has caught up and its first offer is answered. In its first 10 s, its status awaits that answer.
