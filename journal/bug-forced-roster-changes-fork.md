# Forced roster changes fork the roster (open)

Found by a model that tested roster changes. Two copies of the network directory each sign version 2 with `--without-majority`,
while they reach disjoint relays. Neither command can see the other. Relays compare only versions, so the fork outlasts the partition.

Comparing digests would detect it, and the operator could then sign a merged roster. That was not built.

`tests/cases/forced_roster_changes_fork.py` is the expected failure.
