# online_cascade_removes_earlier_members

**Found by** a model that tested the fixes.

**Symptom.** A thief granted members the role that they had, and the owner's `device revoke --cascade` removed them.

**Cause.** Only a continued cascade spared members with another live grant.

**Fix.** A member who has the same role by an independent live grant does not count as added, by a key or by an admin,
unless that grant has the subject's in its past. The search ends at such an admin: its later grants cite the owner's newest
grant, which is the thief's, and would count as added too.

**Cost.** The command still removes a member whom the subject promoted, instead of demoting them.

**Test.** `tests/cases/cascades/online_cascade_removes_earlier_members.py`, and
`a_report_omits_an_earlier_admin_whom_a_key_granted_again_and_its_additions`.
