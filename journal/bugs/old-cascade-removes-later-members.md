# old-cascade-removes-later-members

**Found by** a model that tested the fixes

**Symptom.** A cascade that had failed for lack of a role ran at a later promotion, and removed members who were added
in between.

**Cause.** Each received grant made the device evaluate the whole history again, with the present roles.

**Fix.** A continued cascade reports only the grants that have just arrived, and an admin who is still live from an
earlier grant ends the search.

**Cost.** A grant that arrives while the revoker is no admin is left to a repeated `--cascade`.

**Test.** `tests/cases/cascades/old_cascade_removes_later_members.py`, which its finder saw fail before the fix.
