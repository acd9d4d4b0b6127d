# Forced roster changes fork the roster

- **Found by:** A model that tested roster changes.
- **Symptom:** Two copies of the network directory each signed version 2 with `--without-majority`, while they reached disjoint relays. After the partition, the relays called feeds current with two placements.
- **Cause:** Relays compared only versions.
- **Fix:** They compare signatures, and pass the other roster on. Until the next version they accept no claims from the other side, call nothing current, and name the fork in their status.
- **Test:** `relays_with_two_rosters_of_one_version_are_not_current_until_the_next_version`.
- **Failed attempt:** A different signature alone counted as a fork. The simulator's dishonest relay then stopped a whole network, so the signed roster is now the proof.
- **Cost:** One message with each inventory request, under feature 13.

## Merging

Two rosters of format 1 do not tell whether a relay in only one of them was added there or removed in the other. [Format 2](../roster-format-2.md) records
the removed keys, so `network status` signs the union when neither side lists a relay that the other has removed. `tests/cases/fleet/forced_roster_changes_fork.py` tests that,
and the `--merge` variants of two reissue cases test the posts.

With such a conflict the operator still chooses, by `network reissue-roster`. Letting removals win could drop the only copies of posts, and leaves no relay if each
side has removed the other's. Letting them lose would readmit a compromised relay. [relays.md](../../docs/specification/fleet-log.md#rosters) states that limit.
