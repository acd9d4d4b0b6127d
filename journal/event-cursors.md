# What an event ID remembers

**Problem.** Leaving a feed deletes its events. After a rejoin, a client must get `post` for the messages that it has not had, and
`post_update` for the others. A client that passed an event before the deletion, and one that passed its empty position afterwards, held
the same number. The device guessed from state that all clients shared, and two tests showed the guess to be wrong in each direction.

| Option | Result |
| --- | --- |
| Deliver at least once | Gives up the promise that a `post` event comes once |
| Keep the events of a left feed | Keeps what leaving is meant to delete |
| A table of clients' histories, with its index in the ID's high bits | IDs stay numbers, but the table grows with clients, and each new row needs a commit |
| **The ID carries the client's position at each deletion** | Exact and stateless. Chosen |

A client's first read after a deletion appends the pair of the deletion's sequence number and its own. It appends nothing if it had passed
all of that feed's events and the device knows that they were read, which is the usual case, so most IDs stay plain numbers. One pair covers
all deletions since the previous pair, because the position was the same for those. An ID keeps 64 pairs.

An ID without a pair for a deletion counts as having had what any stream had read. That serves clients that start later, and Rust programs that
still resume from a bare sequence number. No read removes records any more, and a message has one record for each time that it was deleted.

The simulator's event check now runs two clients on each device, of which one lags.

## A post whose ID is erased

**Problem.** A post that damage takes returns under its former number if the store still knows its ID: from its record, or from a child.
A zeroed sector at the end of the log leaves neither. The post returned as a new one, and its `post` event repeated. The manual called that a
limit, but nothing forces it while only one place is damaged.

| Option | Result |
| --- | --- |
| The client's ID carries the posts that it has had | Unbounded |
| A ring of the last delivered IDs among the unsynced values | Misses older posts whose record head is lost. A kill between an event and the write misses the newest |
| Committed values | 16 bytes of memory for each post, and a commit for each event |
| Rows | A kill loses the unflushed ones, so it needs the ring too, and a scan of all of them after damage |
| The file `arrivals`, to which each commit appends for good | Built. A post that arrives alone took 253 bytes beyond its body, and the limit is 200 |
| **The same, until the index and the graph's pages have the post** | Chosen. A repair reads both, and feeds the existing table of lost posts, so the device's code is unchanged |

It costs a device one `pwrite` for each commit with posts, and for a while 8 bytes for each post and about 50 for each record. It has no sync, and relays
do not write it. The file is pruned in place when it has doubled, at a drop and at a shutdown. A power loss can take its end, so a power loss and damage to the same last posts
still repeat their events. A second `fdatasync` in each delivery would only move that limit to damage in two files.

`each_client_gets_an_erased_post_once` erases the last two posts or the whole feed, indexed or not, for four clients at different positions.
