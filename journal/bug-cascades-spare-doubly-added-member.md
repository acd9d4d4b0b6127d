# cascades_spare_doubly_added_member

**Found by** a model that tested the fix of [online_cascade_removes_earlier_members](bug-online-cascade-removes-earlier-members.md).

**Symptom.** Two admins or stolen devices added the same person concurrently. A cascade against each left that person in place.

**Cause.** Each cascade took the other issuer's grant for an independent one, the second although that issuer was revoked.

**Fix.** Another grant spares a member only if it precedes the subject's grant, or its issuer's key and role are live.

**Cost.** A cascade removes a member whose only other grant is concurrent with the subject's and by a retired device or admin.

**What remains.** By reading, three issuers whose grants are partly ordered can still spare a member in turn.

**Test.** `tests/cases/cascades_spare_doubly_added_member.py`, which its finder saw fail before the fix.
