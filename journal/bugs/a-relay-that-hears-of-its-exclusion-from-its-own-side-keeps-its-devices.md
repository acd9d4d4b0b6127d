# a_relay_that_hears_of_its_exclusion_from_its_own_side_keeps_its_devices

**Found by** a model whose unrelated change shifted the timing of `healing_a_partition_moves_no_device`.

**Symptom.** After a partition had healed, one or two of the smaller side's eight relays still sent all their devices away. Three of
four series of five healings showed it.

**Cause.** A link counts as cut only if it has failed since the relay's first connection to an included one. A relay that learnt of its
exclusion from a neighbour had no such connection yet, so any earlier failure counted.

**Fix.** Without such a connection, the failure must follow the news of the exclusion.

**Cost.** Devices leave such a relay one failed dial later.

**Test.** In `crates/tangle-relay/tests/fleet/cut_links.rs`.

**A second cause.** In a large partition, a stalled device probed the other side every 10 s, and moved if a probe overlapped the healing.
It now probes once for each stall. The first probe can still overlap it. A device that later gains a route to the other side moves only after its eight
answers to stay. `healing_a_partition_moves_no_device` showed this.
