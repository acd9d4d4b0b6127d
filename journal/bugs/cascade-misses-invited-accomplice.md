# cascade_misses_invited_accomplice

**Found by** a model that tested access control.

**Symptom.** A stolen laptop issued an admin invite and went offline. The owner's phone answered the request, and
`--cascade` neither removed nor reported the new admin.

**Cause.** A member counted as added by the grant's signer alone.

**Fix.** A grant that answers an invite also counts as issued by the invite's author, in reports, cascades and
`suspect_members`. The announcement is found among the grant's parents, because the invite ledger forgets expired
invites. The grant still counts for its signer too: a thief could otherwise protect any grant by naming an honest invite
in it.

**Cost.** A revocation reads the `merge` parents of such grants. A use of a 0.1 invite from before its announcement
counts only for its signer. `Graph::list_added_members` replaces two methods.

**Test.** `tests/cases/cascades/cascade_misses_invited_accomplice.py`, and
`a_cascade_removes_whom_another_admin_admits_concurrently_with_the_subjects_invite`.
