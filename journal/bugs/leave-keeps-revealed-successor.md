# leave_keeps_revealed_successor

**Found by** a model that tested the previous fixes.

**Symptom.** `feed leave` left only the predecessor if its own catch-up revealed the conversion.

**Cause.** The feed was resolved to its tangles before the catch-up.

**Fix.** A leave, removal, purge or restoration resolves its feed again after the catch-up.

**Test.** The case of this name, and `a_leave_covers_a_successor_that_its_catch_up_reveals`.
