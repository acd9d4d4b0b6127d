# operator_misses_equal_fork

**Found by** a model that tested the fixes of commands and roster forks.

**Symptom.** If only the other side of a fork ran, `network status` passed, and `add-relay` dropped that side's added relay.

**Cause.** A relay sent its roster only if it knew of the fork.

**Fix.** It sends its roster ahead of every status.

**Test.** `tests/cases/fleet/operator_misses_equal_fork.py`.
