# healing_a_partition_moves_no_device

**Found by** a model that reviewed the design after the city's run.

**Symptom.** When a partition of 8 of 40 relays healed, all 32 devices of the smaller side reconnected elsewhere. In the city that is a second lost zone.

**Cause.** A healed relay learns of its exclusion over its first link. It took the others, which had failed during the partition, for cut, and sent
4,096 devices away in each tick.

**Fix.** A link is cut only if it has failed since the oldest present connection to an included relay began. An excluded gateway moves
devices within the budget of a slow one. [Other rules](../reconnect-loops.md) were worse.

**Cost.** A link that stays cut after a healing counts only after its next attempt, up to 12 s later. An excluded gateway of a congested fleet sends away only
the devices that stall.

**Test.** The one in the title.

**Later.** The test passed only for some traces. A gateway had a stalled device probe the other side again after a gap of 10 s, and that probe could overlap the healing.
It now probes once in each view, and not while silent relays are returning.
