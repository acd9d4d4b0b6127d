# undo_omits_thiefs_reversals

**Found by** a model that tested the fixes of conversations and recoveries.

**Symptom.** After a recovery, `undo` did not list a thief's restores, nor its edits back to an earlier text.

**Cause.** They counted as the owner's undo of an earlier revoked key's changes, by the thief's own timestamp, although
the recovery had revoked both keys at once.

**Fix.** A change that is concurrent with its signer's revocation is never an undo, and the two revocations must be
ordered.

**Test.** The case of this name.
