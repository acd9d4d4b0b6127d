# An absent relay and a second fault keep feeds from becoming current

**Open.**

**Found by** a model that widened the simulator. A model that reviewed the checks had shown two cases: a torn commit, and a relay
that tampers with its frames.

**Symptom.** With the workload `sudden-absence`, 20 of the seeds 0 to 99 had a feed that was not current 10 s after healing.

| Seeds | Other faults earlier in the seed |
| --- | --- |
| 14 | A wiped, rolled-back or damaged disk, or a dishonest relay |
| 5 | Added or drained relays, with partitions or kills. In two, all feeds had been current since the absence began |
| 1 | The relay stopped 0.2 s after the network's first start, and another was paused |

In a further seed, a gateway answered a member's channel with no access, so that the device also lacked posts that the homes had.

**Cause.** Not traced for each seed. By the rule in docs/relays.md, a copy is not current while the absent relay may have saved a
post together with a relay that has lost its store or is a former home. Some of these waits are needed, since nothing else shows that
no such post exists.

**Attempts.** None in this change. The simulator used to avoid the state, by a wait of 14 s after an absence and by allowing no
loss or roster change during it.

**Test.** `absence_and_second_fault_block_currentness` in `tangle-lab` is expected to fail. Other seeds count the stall, check that no
saved post is lost, and start the relay. Every check must then pass within 10 s.
