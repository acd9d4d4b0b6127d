# undo_ignores_evicted_text

**Found by** a model that tested the bodies of posts.

**Symptom.** `undo --yes` printed "Undid 1 change" and exited with 0, while the thief's edit stayed. Its JSON had no
sign of that.

**Cause.** An edit whose earlier text was absent was deferred, and nothing requested an evicted text. The command
counted the listed changes.

**Fix.** The undo fetches those texts and tries again. The command counts what it undid, adds `reversal` to its JSON,
and fails if an edit stays or a restored post has no text.

**Cost.** A script that ignored those cases now gets an error.

**Test.** `tests/cases/erasure/undo_ignores_evicted_text.py` and `tests/cases/erasure/undo_reports_remaining_changes.py`.
