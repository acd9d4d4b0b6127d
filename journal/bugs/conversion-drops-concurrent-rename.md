# A rename that is concurrent with a conversion is lost

**Found by** a model that tested public feeds on real processes.

**Symptom.** All members showed the earlier name with the new description.

**Cause.** Only the description fell back to the predecessor's.

**Fix.** So does the name, until the successor is renamed.

**Test.** `tests/cases/conversion/conversion_drops_concurrent_rename.py`.

**Cost.** None measured.
