# The outbox, the feed list and key notices

These are design decisions with the faults that tests found in them. Alternatives without figures were not built.

## Outbox

A queue of post copies would write each post twice and need its own retransmission. The posts are already in their
tangle's log, and its channel sends them, so the outbox keeps only the index of the first unsaved own post and the last
two receipts of each tangle.

A receipt covers its post's past, so a backlog of 40,000 posts needs two signatures. Treating own posts as one chain
("everything up to this index") was rejected: a device restored from a backup has two branches under one key, and a
receipt for one would mark the other as saved. The device walks the parents instead, down to the last post that this
relay has confirmed, and asks again for what the walk did not reach.

Wrong guess: own posts that return from a peer could enter the outbox when their commit is reported. They then counted
as saved until the next flush, and for good after a crash in that window. They now enter it before the commit.

The map from post ID to outbox entry was a B-tree, for determinism, although nothing iterates it. With a million unsaved
posts, `tangle-lab bench timeline` opened the device in 5.0 and 4.8 s, and with a hash map in 1.5 and 2.2 s. These were
two alternating runs of a development build on an overloaded machine, so only the direction is reliable.

## Feed list

The plan was to name the feed list in the first `add_key`. That is circular: the list's root names that `add_key` as its
proof. It is named by a later post of the recovery key, which also keeps a stolen key from redirecting a recovery.

Wrong guess: that the list would always exist somewhere. If the first device was lost before its first sync, the log
named a feed that nobody had. The same post now carries the root's signature, from which any device rebuilds it.

## Key notices

All of a person's online devices learn of a revocation within milliseconds, and each would post a notice in every feed.
The first version let the non-revoking devices wait a random 2 to 4 s. That missed the case with no revoking device to
go first: a later grant that lacks the revocation. A test with two devices got two notices there. The wait now follows
the device's rank in the identity log, which also removes the chance that two random waits end together.

## Recovery without a network

The first version added a key and revoked nothing, since it knew no other keys. Keeping the recovery key until the log
arrives would put it on a disk. The new `manage` key now revokes the earlier keys when it learns of them. That is weaker
against a stolen `manage` key, and the command says so.

## Strangers on the local network

The read check needs the peer's identity log, but sending it first would tell everyone in a café who is there. Devices
first exchange keyed 8-byte tags of their tangles, and present identities only if one is common. A sync by ticket skips
the tags, which would add 16 bytes a feed to a budget of 64, and proves the ticket's secret instead.
