# dead_zone_blocks_removal (open)

**Found by** a model that tested the fixes of `remove-relay`.

**Symptom.** Both relays of a zone are dead, and another is added or restarted. `remove-relay` then waits, and the status warns, although nothing is at risk.

**Cause**, by reading. That relay has a gap for the two dead ones, and one relay's report suffices.

**Open.** No fix was attempted. [The change that caused it](removal-drops-post-saved-with-substitute.md) stays, since it prevents a loss.

**Test.** `tests/cases/fleet/dead_zone_blocks_removal.py`, an expected failure.
