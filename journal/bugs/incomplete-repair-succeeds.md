# incomplete_repair_succeeds (open)

**Found by** a model that tested the fixes of `doctor --repair`.

**Symptom.** A `doctor --repair` that lists lost actions exits 0, although a feed in which you lack the role keeps its held posts.

**Cause**, by reading. `repair_posts` returns either the report or the error, and only that call can report the lost actions.

**Open.** No fix was attempted. The report needs a field for the error.

**Test.** `tests/cases/damage/incomplete_repair_succeeds.py`, an expected failure.
