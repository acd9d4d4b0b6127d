# restore_all_grants_accomplices_addition

**Found by** a model that tested the fixes of `device revoke`.

**Symptom.** A stolen device adds an admin, who grants Mallory a role offline. The owner's cascade removes that admin, so the grant lapses
when it arrives. `feed restore --all` without a terminal grants it again, and Mallory reads the posts from after the cascade. This breaks AUTH-8.

**Cause.** `Graph::find_lapsed_grant` sets `is_suspect` by the grant's signing key. The accomplice's key is live; only its role derives from
the stolen key.

**A rejected fix,** not implemented: a grant is suspect if a revoked key gave its author the admin role. Honest devices are revoked too. After
an owner has replaced a phone, `--all` would skip the lapsed grants of every admin whom that phone added. The rule would also miss an accomplice
whom a live device admitted by the thief's invite. Going by the cascade records needs the attribution that failed in
[restore_omits_regranted_member](restore-omits-regranted-member.md).

**Fix.** A grant is suspect if it derives, transitively, from the subject of any [cascade record](../cascades.md).

**Test.** `tests/cases/cascades/restore_all_grants_accomplices_addition.py`, which failed before the fix.
