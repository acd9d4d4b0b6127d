# The copy of a departure counts as a removal

**Found by** a model that attacked the fixes of converted feeds.

**Symptom.** A member who left without knowing of the conversion was listed as removed, and could be reinstated.

**Cause.** The list took any `revoke` by another person as a removal.

**Fix.** It skips the copy of a departure.

**Test.** `tests/cases/conversion/copied_departure_counts_as_removal.py`.

**Cost.** None measured.
