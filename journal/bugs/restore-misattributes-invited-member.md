# restore_misattributes_invited_member

**Found by** a model that tested the fixes of `device revoke`.

**Symptom.** The owner's device admits Mallory by a thief's invite, and the thief removes her. After the cascade, `feed restore --list` offers
her as granted by the owner's device, like an honest member. `--all` skips her.

**Cause.** `Graph::find_lapsed_grant` names the grant's signer, and does not know the invite that the grant answers. `find_taken_role` ignores
invites too, so the cascade's report names her among the former members. The finder also saw the converse: an honest member
whom the thief removes, and who returns by the thief's invite, is removed by the cascade and not reported as a former member.

**Fix.** [One function](../cascades.md) follows invites for the report and the list. A lapsed grant names the issuer of its invite.

**Tests.** `tests/cases/cascades/restore_misattributes_invited_member.py`, which failed before the fix, and for the converse
`a_member_who_returns_by_a_thiefs_invite_is_reported_and_restorable`.
