# longer_fork_readmits_removed_relay

**Last fix.** A relay remembers the keys that it has seen removed, and treats a later roster with one of them as a fork. A reissued roster starts
a series of 1,024 versions, which clears those keys. `relays_refuse_a_longer_fork_that_undoes_their_removal_until_it_is_reissued` tests it. Relays that
never saw the removal trust the relay until the reissue. The rest of this file describes the earlier attempts.

**Found by** a model that tested [roster forks](forced-roster-changes-fork.md).

**Symptom.** One side of a partition removed a relay with `--force --without-majority`, and the other signed more rosters. Afterwards the
removed relay was in service, nothing reported a fork, and `reissue-roster` in the first directory signed the other side's relays.

**Cause.** A fork was detected only at equal versions. The network directory adopted any newer roster.

**Fix.** `roster.toml` keeps the removed keys. The directory does not adopt a roster that lists one, and `network status` and roster changes
fail with the remedy. `reissue-roster` signs the directory's own relays above that version.

**Test.** `tests/cases/fleet/longer_fork_readmits_removed_relay.py`.

**Open.** Relays and devices follow the higher version until the reissue. A roster does not name its predecessor, so they cannot tell the
other side's from one by which the operator has chosen that side. For the same reason, a directory takes a newer roster without a relay
that it added for a removal. Left to try: a signed list of predecessors beside the roster. `relays_adopt_longer_fork` is the expected failure.
