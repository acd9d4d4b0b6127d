# Roster format 2: the log, weights and operator keys

## The problem

A model that tried 90e0eba8 as an operator could not mix disk sizes, had to generate and send each volunteer's secret key, needed the signing key
for `network status`, and lost the network with that key. Rosters named no predecessor, so relays could not tell an addition from a removal in a fork.
Roster changes took a reservation from a majority, although the [fleet log](fleet-log.md) already ordered everything else.

## Ordering changes

| Option | Result |
| --- | --- |
| Reservations, as before | A second consensus protocol. Two commands could both lose, and then waited 20 s. |
| The log alone | A new network with an absent relay has no log, two relays lose its quorum with either, and 90e0eba8 has none. Each of those needs roster changes. |
| Recover the log before each change that finds no leader | With over seven relays, a majority of the roster can be cut off from a living leader, so an ordinary command would start a second log. |
| The log if it has a leader, and otherwise a majority | Chosen. Successive commands always meet, since two majorities share a relay. Simultaneous ones fork only while there is no leader. |

The log's entry carries the signature, so a relay verifies it before adopting it. The history keeps only the roster: a relay that gets the whole history
gets the signed roster from the same peer. A roster that lost is still validly signed, so the command gives it only to the leader, and `add-relay` writes it into
no configuration before the commit. Each change is idempotent, which makes "another command was first" and "a later command has built on mine" one case: apply it again.

A sole voter with a full disk keeps leading and commits nothing, so the first version waited 30 s and failed, just where adding a relay is the remedy. Such a leader now counts as none.

## Telling forks from descendants

A predecessor's hash proves only one step, and a relay may miss hundreds. A list of ancestors grows, or ends. The removed keys do without either: a descendant lists or has
removed each relay of its ancestor, and lists none that the ancestor has removed. That also replaced each relay's own record of removals. Weights and drains are not covered, so a longer fork can undo those.

## Old devices

A device of 90e0eba8 verifies format 1 with the ticket's key, counts receipts of listed relays, and computes homes only for one warning.

| Option | Result |
| --- | --- |
| Format 1 with the new fields as trailing bytes | Old devices store and pass on the roster without them, and a relay could not tell that stripped roster from a whole one. It would place feeds without the weights. |
| A second, format 1 roster with marked zones | Chosen. It costs 64 bytes, since the summary follows from the roster. |
| Freeze old devices' roster when the first key is replaced | They stop saving once most of their relays are gone. |
| Keep the first secret key with each later operator key | Chosen. Old devices trust that key whatever happens, so deleting it would protect nobody but new devices before their first connection. |

Format 2 starts like a format 1 roster without relays, which was always invalid. So one type reads both, and stored histories and messages needed no migration.
Old relays get no summary, since they would route by the wrong placement.

## Keys

If either key could replace both, a thief would win by being first. So a named backup key alone signs key changes. The cost is that a lost backup key is
never replaced. A threshold of three keys avoids both, and was not built: the operator is usually one person.

A provisional relay's certificate must verify under the ticket's key for old and new devices. A device that knows of a replacement also requires
the relay's provisional roster, which the present key signs.

## Weights

Each relay draws `-log2(hash)`, which is exponentially distributed, and the least quotient by the weight wins. Floating point could differ between machines, so the logarithm is a table
of 257 integers with linear interpolation, within 3e-6. It never grows with the hash and ties go to the hash, so equal weights give the old order, and skip the logarithm.
Virtual nodes, the usual alternative, would cost 20 hashes for a relay of 4 TB beside one of 200 GB.

| Selecting three homes among 200 relays in 5 zones | Equal weights | Three weights |
| --- | --- | --- |
| The earlier loop, with each logarithm computed once beforehand | 2.7 to 4.0 µs | 10.8 to 16.2 µs |
| Skip a relay whose `1 - hash`, a lower bound of the logarithm, already loses | 7.5 to 8.4 µs, by a wider rank | 3.6 to 4.2 µs |
| The same skip by the hash alone for equal weights | 2.0 to 2.5 µs | 3.7 to 4.5 µs |

Those are dev builds on a machine with a load average of 90, so only indications. A relay with 2%, 5%, 10% or 20% of the weight among 100 gets 0.98, 0.95, 0.91 or 0.82 of its
proportion, since it can hold only one of three copies. Correcting that would make each relay's score depend on all weights, and move feeds between unchanged relays.

With 198 relays of weights 200, 1,000 and 4,000, each class is within 5% of its share of 52,000 tangles. The log needed no change: a membership has a placement of its roster,
so a new weight starts new intervals as an added relay does. The incremental update of cached homes did, since it took only added relays and zones as changed.

## Enrolment

An opaque ticket from the volunteer would hide the weight that decides how many feeds they get. So `relay init` prints the operator's command in plain words, and
the relay fetches the roster by itself, which saves the operator sending a file back.
