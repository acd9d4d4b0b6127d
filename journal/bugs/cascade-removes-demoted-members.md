# cascade_removes_demoted_members

**Found by** a model that tested the clients.

**Symptom.** A stolen device demoted members whom the owner had added. `--cascade` reported them as added and removed them, and
`feed restore` no longer listed their earlier roles.

**Cause.** Only another live grant spared a member. A demotion cancels that grant and adds a lower one.

**Fix.** A grant that only its subject's demotions cancel still spares the member, up to the role that those keep.

**Rejected.** Ignoring the subject's removals too. A device may have removed someone before it was stolen, and the thief could then
bring that person back for good. So a member whom it removed and granted again counts as added.

**Tests.** `tests/cases/cascades/cascade_removes_demoted_members.py`, which its finder saw fail before the fix, and
`a_cascade_spares_a_member_whom_its_subject_only_demoted`.
