# restart_after_additions_blocks_removal (open)

**Found by** a model that tested the fixes of `remove-relay`.

**Symptom.** One relay is dead, two are added together, and all restart. `remove-relay` of the dead one then waits needlessly.

**Cause**, by reading. The witnesses remember an addition only in memory.

**Open.** No fix was attempted. [The change that caused it](removal-drops-post-saved-with-substitute.md) stays, since it prevents a loss.

**Test.** `tests/cases/fleet/restart_after_additions_blocks_removal.py`, an expected failure.
