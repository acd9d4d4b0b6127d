# edit_hides_shown_text

This bug is open.

**Found by** a model that tested the documented limits.

**Symptom.** A shown text turns into `awaiting_key` when an edit arrives before its key.

**Cause.** Only the winning edit is read.

**Failed attempt.** Showing the winner among the edits that await no key, or the original text, passed the case. But the post then
had the state `original` or `edited` with a text that the rules do not give, which failed the simulator's `changes` check in 3 of
1,000 seeds. A removed member kept the outdated text for good, and nothing marked it. A fix needs such a mark in the API.

**Test.** `tests/cases/edit_hides_shown_text.py`, which is expected to fail.
