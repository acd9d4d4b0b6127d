# interrupted_recovery_leaves_keyless_device

**Found by** a model that tested the browser app.

**Symptom.** A device that was killed during a recovery restarted with a key that the identity had never added. It showed no feed and no
warning, and the stolen key was not revoked.

**Cause.** A recovery commits the fetched identity log and the new key first, because a long log fills the write queue. Nothing recorded
that the second commit, with the revocations and the `add_key`, was due.

**Fix.** The first commit marks the recovery as incomplete, so the status and the page ask to repeat it.

**What remains.** The device cannot be used until then. It cannot finish alone, since the phrase is never stored.

**Test.** `a_recovery_that_ends_before_it_adds_its_key_is_reported_as_incomplete`, which failed before the fix.
