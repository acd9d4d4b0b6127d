# Purges and reinstatements in one commit

Both commands change a role and many posts. Each was a sequence of calls in the API's layer, with waits for the network between
them, so a kill or an error left half of it: [a removal without its purge](bugs/restart-loses-purge.md), and [an ended purge without a
grant](bugs/failed-reinstatement-ends-purge.md). The rule is now that everything that can wait or fail comes first, and one call of the
node then commits the result or the intent.

The options were compared by reading the code. Only the chosen ones were built.

| Command | Option | Verdict |
| --- | --- | --- |
| Purge | Record it before the revocation | A record without a revocation needs a rule for its end, and the subjects of a cascade are not known yet |
| Purge | Record it in the step that signs the revocation | Chosen |
| Reinstatement | End the purge first, and resume it after an error | A kill skips the resumption |
| Reinstatement | Store an intent, and finish after a restart | The node would need the fetching of retained copies, which the handle has |
| Reinstatement | Fetch, check, then sign restores and grant together | Chosen |

A step that has inserted posts may not fault a page in. So the second half of each command is a nested step, and the node delays the
commit while one is parked. A read error in that nested step is the remaining gap: it is retried from memory, and the first half can be
committed meanwhile.

The purge goes on while a reinstatement fetches copies. A second round after the grant restores what it removed in that time. A kill
between the two leaves those posts removed, and a repetition of the command restores them.
