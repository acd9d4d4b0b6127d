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
