# Saves that no reachable relay has seen (open)

Found by a model that read the documents. `is_current` lacks a post if one saver is restored from a snapshot of its whole
machine, or two substitutes saved it, and every relay that knows of it is unreachable.

Take a second run without the post, in which the restored relay merely restarts. The reachable relays have the same state and get
the same messages in both, and the second must become current, or two of three relays could not recover from a power cut.
For substitutes, the second run is any partition in which nobody posts on the other side. No rule on the reachable relays separates
them. Counting only homes' receipts would close that case, and stop saving whenever two homes are down.

`a_snapshot_of_a_whole_machine_hides_no_post` is the expected failure.

The case of substitutes is open and not impossible. Either the smaller side of a partition stops saving, or no feed is current while two
relays are unreachable. Each gives up a documented behaviour, and neither was tried.
`two_substitutes_behind_a_partition_hide_no_saved_post` is its expected failure.

**Independent check.** By a model that had not written the argument. The snapshot argument is sound if two of three relays must become
current after a power cut, and if relays use only their disks and messages. A hypervisor's generation ID would detect some snapshots,
and is not read. The part on substitutes is not approved as an impossibility: it names a fix that costs only availability, and that
fix was not tried. Suspended homes, two homes that save unseen before one is wiped, and a misused
`bootstrap` are not argued here.
