# revoked_key_signs_on_old_parents

**Found by** a model that reviewed or tested the documented limits. It is a [stated limit](../../docs/specification/authorization.md#limits-that-the-promises-force).

**Symptom.** A revoked device signs posts and deletions that lack its revocation in their past, and they are valid.

**Why validity cannot change.** An honest offline device signs the same bytes before the revocation, and a signer chooses its
timestamps. Promise 4 judges such a post by its own past, so no peer may reject it.

**Test.** `tests/cases/keys/revoked_key_signs_on_old_parents.py`, an expected failure.

**Independent check.** By a model that had not written the argument. The argument is sound for validity, which promise 4 fixes. It does not
show that a concurrent edit or deletion must stay in effect, and that is what the case asserts. Reverting those automatically, at least after
`--cascade` or a recovery, is possible and was not tried. Nor does it cover backdated revocations, which cancel honest keys and grants,
or the honest grants that an offline revocation cancels. Approved for the validity of posts only.

## The argument for the rest

A model that had not written it checked it, and found that it stands. A cascade record does not separate the two histories either: it says
that the device was stolen, but not when.

**Edits and deletions.** Take two histories with the same posts. In one, a thief deletes a post on the offline laptop. In the other, the owner
deletes it there, the laptop is stolen afterwards, and it connects. In both the owner revokes it, with `--cascade` or by a recovery, so those
separate nothing. Every peer acts alike in both, and has two choices:

| Choice | After the thief's deletion | After the owner's deletion |
| --- | --- | --- |
| Ignore or revert it unasked | Right | Every member gets the text again, against the promise of erasure. That cannot be undone |
| Keep it in effect, and retain the text until the owner decides | The text is away until `undo`, and nothing is lost | Right |

No rule is right in both, and only the second error can be repaired. The product makes that choice: a revocation
[suspends the expiry](revocation-does-not-suspend-expiry.md), and `undo` lists such changes whatever their time. Ignoring a concurrent edit
would also hide a valid text on the arrival of a revocation, which promise 4 forbids. The missing input is the owner's, and `undo` is how they give it.

**Backdated revocations.** Such a `revoke` or `revoke_key` is valid by its own past. Promise 4 then rejects every post of its subject that
follows it. Making it void would accept those posts, and change verdicts of post format 1. Granting the roles again unasked meets the same two
histories: it would readmit someone whom the owner had removed on that laptop, and what they then read cannot be taken back.

**Honest grants that lapse.** R3 and R4 decide verdicts too. Restoring those grants unasked would restore a thief's accomplice, whose grant has
the same bytes. `feed restore` lists both kinds, and the status warns of them.
