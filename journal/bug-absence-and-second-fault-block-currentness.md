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

**Cause.** A copy is not current while the absent relay may have saved a post together with one that has lost its store, was removed, or
cannot show that its store is its first. The reachable relays then have the same state with and without such a post.

**Traced.** The simulator now accepts a stall only if such a pair exists for that tangle, the posts have reached the devices, and
`network status` names the remedy. A first version of that check trusted every added relay, and knew the true roster history. It
rejected 71 of the seeds 0 to 999, and the 24 that were read had these causes:

| Cause | Outcome |
| --- | --- |
| An added relay had met a witness of its addition, and forgot that at a restart or a partition | Open. Storing the report caused [a wrong answer](bug-added-relay-snapshot-claims-current.md), and was undone |
| All witnesses restarted or were cut off before they met the added relay | Open. It cannot tell its first start from a new machine after a save with the absent relay |
| The pair were homes in no actual roster, or the removed one had handed off unseen | Open. Relays do not keep every roster, so they assume any subset |
| A dishonest relay had reported rollbacks to the others | Outside the promise |
| A device of a person with a revoked key gets no posts | Open. By reading, its key is unconfirmed: only a current log shows whether its issuer's revocation cancels it |

The check allows the open rows, so it is exact only for what the relays remember today. It does not demand currentness where only a
third home's voucher proves it; the fleet tests do. The seeds 0 to 999 had 235 stalls, and 223 with the stored report.

One of them, seed 465, still fails the check: a relay that counts a removed one as a former home is not current, and the status names no remedy.

**Tests.** `an_added_relay_catches_up_after_all_of_its_witnesses_have_restarted` and, in `tangle-lab`,
`absence_and_second_fault_block_currentness` are expected to fail.
