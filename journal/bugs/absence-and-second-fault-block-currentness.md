# An absent relay and a second fault keep feeds from becoming current (a limit)

**With the [fleet log](../fleet-log.md).** The roster and witness cases are fixed. An absence and a lost store within one exclusion remain. [relays.md](../../docs/specification/currentness.md) states the limit. The rest of this file describes the inference before the log.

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
| An added relay had met a witness of its addition, and forgot that at a restart or a partition | Open. Storing the report caused [a wrong answer](added-relay-snapshot-claims-current.md), and was undone |
| All witnesses restarted or were cut off before they met the added relay | Open. It cannot tell its first start from a new machine after a save with the absent relay |
| The pair were homes in no actual roster, or the removed one had handed off unseen | Open. Relays do not keep every roster, so they assume any subset |
| A dishonest relay had reported rollbacks to the others | Outside the promise |
| A device of a person with a revoked key gets no posts | Open. By reading, its key is unconfirmed: only a current log shows whether its issuer's revocation cancels it |

The check allows the open rows, so it is exact only for what the relays remember today. It does not demand currentness where only a
third home's voucher proves it; the fleet tests do. The seeds 0 to 999 had 235 stalls, and 223 with the stored report.

One of them, seed 465, failed the check: a relay that counts a removed one as a former home was not current, and the status
[named no remedy](status-misses-former-home.md).

**On real processes.** Odd seeds of `tangle-lab chaos` have a suspended relay. The first rounds of 3207 and 3209 add a relay, wipe another
and partition the rest. Both have failed with feeds that were not current. In one more run at 1ae3bd6, with load averages of 108 to 227,
3209 passed. In 3207 all rounds converged within 6.3 s, but the stores of the added and the wiped relay were still incomplete 40 s after the last healing.

The same faults stall without any load. The wiped relay has not seen that the other was added during the suspension, and all
witnesses have forgotten it. The feeds whose homes are these three relays then wait, and the keys decide whether a run has such a feed.
Trusting the added relay's own claim would be wrong on a new machine. Left to try: relays store and pass on which relays were added during a
suspension, which needs a new message.

**Tests.** `an_added_relay_catches_up_after_all_of_its_witnesses_have_restarted`,
`an_added_relay_and_a_new_disk_become_current_beside_a_suspended_relay_without_witnesses` and, in `tangle-lab`,
`absence_and_second_fault_block_currentness` are expected to fail.
