# concurrent_restores_leave_text_missing

**Found by** a model that tested erasure and restores.

**Symptom.** An author deleted and restored a post offline, while an admin removed and restored it. It then stayed `missing` everywhere.

**Cause.** A device counted its restore only if that ended the last ban in its own log. Each signer's log has the other's ban last, so
neither fetched or released the bytes.

**Fix.** A restore also counts if it is concurrent with the last ban, unless the signer of one of the winning restores is revoked.

**Cost.** None measured. A device that does not know of the revocation yet releases the bytes, as the author's devices do.

**Test.** `tests/cases/erasure/concurrent_restores_leave_text_missing.py`, and `concurrent_restores_of_a_deletion_and_a_removal_release_the_text`
in `crates/tangle-device/tests/device/restores.rs`. The test after that one covers the revoked signer.
