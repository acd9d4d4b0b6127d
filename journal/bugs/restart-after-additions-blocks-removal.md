# restart_after_additions_blocks_removal

**Symptom and cause.** One relay was dead, two were added, and all restarted. `remove-relay` waited, because only running witnesses remembered the additions.

**Fix.** The [fleet log](../fleet-log.md). The additions and their checkpoints are in the log.

**Test.** `tests/cases/fleet/restart_after_additions_blocks_removal.py`.
