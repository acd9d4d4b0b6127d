# undo_of_undo_republishes_thiefs_text

**Found by** a model that tested the page.

**Symptom.** After an undo and a later recovery, a banner offered to undo the owner's own undo. That published the
thief's text again.

**Cause.** The undo's key was revoked by then, so it looked like any thief's edit. Its records cannot tell, because a
thief can forge them, and an undo back to the first text has none.

**Fix.** An undo is recognized by its effect: it sets a value back to what it was before changes whose signers were
already revoked. It then stands for the change that it repeats, and undoing it also undoes what it had undone. A
deletion, removal or hiding never counts as one.

**Test.** `an_undo_is_not_undone_after_the_revocation_of_its_own_device`, and "an undo is not offered for undoing once
its own device is revoked" in `tests/clients/theft.test.js`.

**Cost.** A thief's change is not listed if it exactly takes back the last changes of a device that was revoked before.
It can only show what the person had published.
