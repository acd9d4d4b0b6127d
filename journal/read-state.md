# Sharing read markers

## The problem

A trial with 30 feeds marked everything as read on a laptop, and the phone showed 29,101 unread posts. The marker was the length of a prefix of
the device's own log. That number means nothing elsewhere, because each device has its own arrival order. History from before joining counted too.

## What names the read posts

| Option | Why not, or why |
| --- | --- |
| The last read post in display order | One ID, but a post that arrives late sorts before it and is never unread. It also ties the marker to format 1's order |
| A timestamp | The same, and authors choose timestamps |
| A sequence number for each writer | Exact, but a feed has up to 8,000 keys |
| **The heads of the read set** | Exact, and usually one or two IDs. A log prefix is causally closed, and so is a union of them |

A device keeps the set as ranges of its own log. Turning foreign heads into ranges must not walk the past, which has a million posts on a new
device. `list_posts_outside_past` walks from the heads of the log prefix instead, and stops once nothing undecided is left. A property test compares
the result with plain sets, over random DAGs in three arrival orders.

Format 2 bounds ancestry, so there an entry will need spans in place of heads. The exchange treats the heads as opaque, and only `marker.rs` reads a graph.

## What carries it

| Option | Cost for 2 million people (estimates) |
| --- | --- |
| A post in the feed list for each change, debounced to 2 s | At 50 changes a day each, 100 million posts a day, against 130 million real ones. A header is never erased, so each person's list grows by about 4 MB a year, which every new device verifies |
| The same, once every few minutes | Smaller, still without a bound, and it misses the 2 s |
| A new kind of mutable record at the relays | The least traffic, but a new replication path, and nothing works until the relays are upgraded |
| **The existing mailboxes** | They are replicated, watched, expire, and allow removal by a key. Released relays carry them |

A mailbox byte costs 256 against the upload rate, so a whole snapshot for each scroll (600 bytes for 30 feeds, 150 kB for 8,000) was out. One message for each
feed would take 30 times the relay's 200 bytes of overhead. So a message absorbs the earlier ones of a similar size, as an LSM tree merges runs. In
2,000 random changes of 30 feeds the mailbox never had more than three messages.

The default mailbox storage went from 64 to 256 MiB, because the estimated 50 MB would have left too little for invites.

## Wrong guesses

- The first design kept one versioned entry for each feed, and published again whenever the local heads differed from it. A device that has a head's post
  reduces the set, and one that lacks it adds its own head back, without end. Devices now publish only their own changes, and compare once for each connection.
- Passing on every changed record between direct peers has the same loop. They pass on only a marker that has grown.
- Watching the mailbox in the first flight would let a revoked device's messages in before the revocation, and would put bytes ahead of the missed posts.
  The watch waits for the identity log, at the cost of one round trip.

## Not measured

The relays' CPU time for these messages at the city's load. The load generator sends none.
