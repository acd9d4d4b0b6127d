# A removed admin's concurrent grant survives in the successor

**Found by** a model that attacked the fixes of converted feeds.

**Symptom.** An admin added a removed writer again, concurrently with its own removal in the predecessor. The writer stayed.

**Cause.** The copy of the removal kept each grant whose role the original had seen, although that role had ended meanwhile.

**Fix.** It keeps an original grant of the successor only if the removal had its copy in its past.

**Test.** `tests/cases/conversion/removed_admin_grant_survives_conversion.py`.

**Cost.** None measured.
