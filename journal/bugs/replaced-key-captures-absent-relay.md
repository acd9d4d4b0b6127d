# A replaced key captured an absent relay

**Symptom.** A relay that is down while the operator key is replaced obeys the earlier key until it meets a peer. That much is forced.
But if the earlier key gave it a roster of a higher version meanwhile, it kept that roster afterwards, and refused the present key.
`network status` called it unreachable, and named no fork.

**Cause.** Rosters were ordered by version alone, and any key could sign any version.

| Option | Verdict |
| --- | --- |
| Report a fork, which the operator reissues | The thief can sign the last version, 2^64 - 1 |
| More key changes outrank any version | The version would fall. Run files, inventories, sessions, devices and the fleet log all assume that it rises |
| **Each key change has its own range of versions** | Chosen. The order of versions is then the order of key changes, and no comparison changes |

**Fix.** A roster with k key changes is invalid from the version (k + 1) × 2^44 on. After a key change the operator signs the version k × 2^44.
That is a second step, outside the log, because leaders of earlier builds log only consecutive versions. They take it for a reissue. Later relays treat it as a
fork if it lacks a concurrent change that has the same keys.

**What remains.** Without a backup key, the thief can sign a key change of their own for the absent relay. Both chains are then valid.

**Tests.** `tests/cases/fleet/replaced_key_captures_absent_relay.py`, which now requires that all relays recover, and
`a_replaced_key_signs_no_version_in_the_range_of_its_replacement`.
