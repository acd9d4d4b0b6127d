# dead_zone_blocks_removal

**Symptom and cause.** Both relays of a zone died 6 s apart, and others were added. `remove-relay` waited, because added relays could not vouch for each other.

**Fix.** The [fleet log](../fleet-log.md). The checkpoint after each exclusion shows that the others have copied the dead relay's partners.

**Test.** `tests/cases/fleet/dead_zone_blocks_removal.py`.
