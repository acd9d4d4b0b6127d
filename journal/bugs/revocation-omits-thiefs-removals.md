# revocation_omits_thiefs_removals

**Found by** a model that tested revocation, as a lead.

**Symptom.** A stolen device removed a member. Neither `device revoke` nor the status mentioned that, so the owner had no reason to run `feed restore`.

**Cause.** The report covered only additions, and the warning `lapsed_members` only removals that the revocation had not seen.

**Fix.** The report has `former_members`: those whom the key, or what it added, removed or demoted, unless someone else has decided on their
role since. The command prints them. A lasting warning would also follow every retired device's honest removals. The page does not show the list.

**Tests.** `tests/cases/cascades/revocation_omits_thiefs_removals.py`, which failed before the fix, and
`a_key_revocation_reports_the_roles_that_the_key_and_its_admin_have_taken`.
