# admin-departure-resumes-cascade

**Found by** a model that tested the fixes

**Symptom.** When an admin whom a cascade could not remove left, the next grant made the device remove the members whom
he had added.

**Cause.** Each received grant made the device evaluate the whole history again, with the present roles.

**Fix.** A continued cascade reports only the grants that have just arrived, and an admin who is still live from an
earlier grant ends the search.

**Cost.** A grant that arrives while the revoker is no admin is left to a repeated `--cascade`.

**Test.** `tests/cases/cascades/admin_departure_resumes_cascade.py`, which its finder saw fail before the fix.
