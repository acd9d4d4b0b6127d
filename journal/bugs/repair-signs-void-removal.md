# repair_signs_void_removal

**Found by** a model that tested the fixes of `doctor --repair`.

**Symptom.** A former admin's repair signed a stranded removal again, where it no longer counted, and reported success.

**Cause.** The repair had its own path for signing, without the checks of a change.

**Fix.** A removal is listed as a lost action. A draft takes the ordinary path of a post or an edit.

**Test.** The case of this name.
