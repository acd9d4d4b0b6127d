# repair_signs_void_removal (open)

**Found by** a model that tested the fixes of `doctor --repair`.

**Symptom.** A former admin's `doctor --repair` signs a stranded removal or hiding again, where it no longer counts, and reports success.

**Cause**, by reading. `repost` does not call `ChangeSigner::check_change`.

**Open.** No fix was attempted.

**Test.** `tests/cases/damage/repair_signs_void_removal.py`, an expected failure.
