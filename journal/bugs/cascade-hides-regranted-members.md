# cascade_hides_regranted_members

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** A thief removed a writer, and granted them `reader`. The cascade removed them, and neither `former_members` nor `feed restore`
named them.

**Cause.** The cascade's own removal counted as another author's decision on the role.

**Fix.** The report skips that removal, unless the member's first grant is the thief's too.

**Test.** `a_cascade_reports_the_former_role_of_a_member_whom_the_thief_removed_and_granted_again`, which failed before the fix.

For `feed restore`, see [restore_omits_regranted_member](restore-omits-regranted-member.md).

## restore_omits_remaining_admins_removals

After a revocation without a cascade, the report named those whom an added admin had removed, and `feed restore --list` omitted them while that
admin stayed. Such a revocation also retires honest devices, so the list must not offer everyone whom their admins ever remove. It now offers,
by name only, the removals that lack the key's revocation in their past. The Rust test of this name failed before.
