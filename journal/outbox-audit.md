# Keeping own posts safe when disks fail

Three faults of release 0.1.1 had one cause: the outbox treated "not known to be unsaved" as "saved, for good".

## Read errors at the start

The outbox is rebuilt at each start from a stored lower bound. When that read failed, the tangle's posts were missing from
it, and so counted as saved. A later receipt then moved the bound past them.

| Option | Result |
| --- | --- |
| Fail the start | Not built. One bad sector would keep the owner from revoking a stolen device |
| Store every unsaved ID | Not built. It adds a write for each post and each receipt, which [device-cost.md](device-cost.md) removed |
| Mark the tangle unread, keep its bounds, and count it as one post | Built first. No post was called saved, but `unsaved_count` was too low in 16 of 300 seeds of `simulate --workloads read-errors` |
| The same, counting every entry within the bounds | Chosen. The count can be too high, only while the disk fails, and `delivery_problem` says so |

The bounds also name the ID of the entry that they end at. A repair renumbers a log, and a crash can come between its
commit and that of the new bounds. They now advance with other people's posts too. Before, a start after a crash visited
everything since the device's last own post.

## Saved posts of unfollowed feeds

A saved post must survive the loss of both relays' copies. Only an open channel noticed such a loss.

| Option | Cost |
| --- | --- |
| Keep a channel for every feed with own posts | The device downloads the feed for ever, which unfollowing is meant to stop |
| Ask for receipts on a timer | To meet the 10 s of promise 5, each relay would sign thousands of receipts a second, and no radio could sleep |
| Ask on each connection, after a roster change, and when the gateway loses a home | Chosen. One request of 64 bytes a feed, outside the first flight |

The first two were estimated and not built. A failed audit syncs the whole feed once, also when the cause was only a slow
link. A channel that only uploads would avoid that download.

The first version passed in the simulator and would have failed on the command line: without a daemon, `tangle sync` exits
once it is current, before the audit's timeout. An audit in progress now counts as an upload.

## Feeds that were left

Deleting a feed removes one of the three copies that promise 1 counts. Deleting only other people's bodies would keep it,
but headers and indexes are over half of a store of 200-byte posts. So the same audit asks for a third receipt, for the
heads too, and the device then drops the whole feed. The heads cover posts that it only carries for others. They also keep
a stolen key from erasing anything by writing "leave" to the feed list.
