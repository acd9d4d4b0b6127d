# cascades_spare_doubly_added_member

**Found by** a model that tested the fix of [online_cascade_removes_earlier_members](online-cascade-removes-earlier-members.md).

**Symptom.** Two admins or stolen devices added the same person concurrently. A cascade against each left that person in place.

**Cause.** Each cascade took the other issuer's grant for an independent one, the second although that issuer was revoked.

**Fix.** Another grant spares a member only if it precedes the subject's grant, or its issuer's key and role are live.

**Cost.** A cascade removes a member whose only other grant is concurrent with the subject's and by a retired device or admin.

**What remained.** Ordered grants could still spare a member: [late_cascade_spares_doubly_added_member](late-cascade-spares-doubly-added-member.md).
By reading, a continued cascade can still do so with three issuers.

**Test.** `tests/cases/cascades/cascades_spare_doubly_added_member.py`, which its finder saw fail before the fix.
