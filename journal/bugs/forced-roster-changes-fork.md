# Forced roster changes fork the roster (a limit)

**With the [fleet log](../fleet-log.md).** The argument stands: neither roster says which one the operator intends. [relays.md](../../docs/relays.md#currentness) states the limit. The rest of this file describes the inference before the log.

- **Found by:** A model that tested roster changes.
- **Symptom:** Two copies of the network directory each signed version 2 with `--without-majority`, while they reached disjoint relays. After the partition, the relays called feeds current with two placements.
- **Cause:** Relays compared only versions.
- **Fix:** They compare signatures, and pass the other roster on. Until the next version they accept no claims from the other side, call nothing current, and name the fork in their status.
- **Test:** `relays_with_two_rosters_of_one_version_are_not_current_until_the_next_version`.
- **Failed attempt:** A different signature alone counted as a fork. The simulator's dishonest relay then stopped a whole network, so the signed roster is now the proof.
- **Cost:** One message with each inventory request, under feature 13.

## Open

The fork lasts until the operator changes the roster again. It is not merged, because the two rosters do not tell whether a relay in
only one of them was added there or removed in the other. A union could restore a removed key, and a choice of one could drop the only copies of posts.
During the partition, each side is current under its own roster, since the flag is the operator's word that the other side is gone.

Keeping the common ancestor would tell additions from removals, but would not give a merge. Only the operator's key can sign one, and
the changes need not be compatible: if each side has removed the other's relays, none remains. Picking one roster by its signature
would readmit a relay that the other removed as compromised. So the operator chooses, by `network reissue-roster` in that directory. The
relays' status names that command. [Unequal versions](longer-fork-readmits-removed-relay.md) are detected only in part.

`tests/cases/fleet/forced_roster_changes_fork.py` is the expected failure.
