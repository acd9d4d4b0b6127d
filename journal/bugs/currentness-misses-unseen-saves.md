# Saves that no reachable relay has seen (a limit)

**With the [fleet log](../fleet-log.md).** The case of the lost disk is fixed. That of a whole machine's snapshot remains. [relays.md](../../docs/specification/currentness.md) states the limit. The rest of this file describes the inference before the log.

Found by a model that read the documents. `is_current` lacks a post if one saver is restored from a snapshot of its whole
machine, or two substitutes saved it, and every relay that knows of it is unreachable.

Take a second run without the post, in which the restored relay merely restarts. The reachable relays have the same state and get
the same messages in both, and the second must become current, or two of three relays could not recover from a power cut.
For substitutes, the second run is any partition in which nobody posts on the other side. No rule on the reachable relays separates
them. Counting only homes' receipts would close that case, and stop saving whenever two homes are down.

`a_snapshot_of_a_whole_machine_hides_no_post` is the expected failure.

The case of substitutes is open and not impossible. Either the smaller side of a partition stops saving, or no feed is current while two
relays are unreachable. Each gives up a documented behaviour; see [Attempts](#attempts).
`two_substitutes_behind_a_partition_hide_no_saved_post` is its expected failure.

**Independent check.** By a model that had not written the argument. The snapshot argument is sound if two of three relays must become
current after a power cut, and if relays use only their disks and messages. A hypervisor's generation ID would detect some snapshots,
and is not read. The part on substitutes is not approved as an impossibility: it names a fix that costs only availability, and that
fix was not tried. Suspended homes, two homes that save unseen before one is wiped, and a misused
`bootstrap` are not argued here.

## Attempts

Three fixes for substitutes were built in a copy, and run against 110 other fleet tests. Each ended the expected failure, and none was kept.

| Attempt | Failed tests | Why it was not kept |
| --- | --- | --- |
| Only homes sign receipts | 3, which save while homes are out of reach. 300 seeds of the simulator passed. | A post that two relays have on disk is then not saved, against promise 1 |
| A substitute signs only while it reaches a majority | The same 3 | The same. Substitutes could also still stop before the homes return. |
| Nothing is current while two relays are unreachable | 6 | Two dead relays of 200 would stop every `sync` |

If any two relays may save a post, a reader must reach all relays but one. So the choice is between the first and the last row.

## Separate uploads

A device uploads a post to an absent home, and to a second one that was cut off under 2 s ago. The second loses its disk before the cut
times out. Its run file shows no meeting, so the third home sees what it sees when a busy relay is killed and wiped. Doubting every
reset would close this, and stall that common replacement whenever a relay is absent.
`separate_uploads_to_an_absent_home_and_a_briefly_cut_one_hide_no_post` is the expected failure.
