# revoked_key_signs_on_old_parents

**Found by** a model that reviewed or tested the documented limits. It is still open.

**Symptom.** A revoked device signs posts and deletions that lack its revocation in their past, and they are valid.

**Why validity cannot change.** An honest offline device signs the same bytes before the revocation, and a signer chooses its
timestamps. Promise 4 judges such a post by its own past, so no peer may reject it.

**What could narrow it.** A concurrent deletion could be reverted without `undo`. That would publish again what an honest retired
device deleted, so it is left to the owner. It has not been built.

**Test.** `tests/cases/revoked_key_signs_on_old_parents.py`, an expected failure.

**Independent check.** By a model that had not written the argument. The argument is sound for validity, which promise 4 fixes. It does not
show that a concurrent edit or deletion must stay in effect, and that is what the case asserts. Reverting those automatically, at least after
`--cascade` or a recovery, is possible and was not tried. Nor does it cover backdated revocations, which cancel honest keys and grants,
or the honest grants that an offline revocation cancels. Approved for the validity of posts only.
