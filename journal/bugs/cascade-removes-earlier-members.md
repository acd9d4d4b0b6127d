# cascade-removes-earlier-members

**Found by** a model that tested the fixes

**Symptom.** A thief granted existing members their role again, and the owner's continued cascade removed them.

**Cause.** A member was removed for any live derived grant.

**Fix.** A continued cascade spares a member who has another live grant.

**Cost.** A member whom the thief promotes keeps the higher role until someone removes them.

**Test.** `tests/cases/cascades/cascade_removes_earlier_members.py`, which its finder saw fail before the fix.
