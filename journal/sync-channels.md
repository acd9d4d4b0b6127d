# The shape of the sync protocol

**Problem.** A reconnect has to finish in one round trip after the handshake, for 30 feeds or 2,000, through a gateway
that stores none of them. The same code has to replicate between relays and sync two phones.

The options below were compared by arithmetic before any was built; only the chosen ones were measured.

## What a checkpoint hashes

| Option | Cost for each post | Cost of one prefix digest | Stored state |
| --- | --- | --- | --- |
| XOR or sum of IDs | none | none | ruled out: a writer can solve for a collision |
| LtHash | a 2 KiB expansion, and again on every load unless persisted | roll from a stored snapshot | 2 KiB for each snapshot; 140 MB for 70,000 tangles |
| **Hash of the sorted heads** | none | heads plus suffix length | none |

A causally closed set is determined by its heads, and the heads of a prefix follow from the present heads and the
suffix's parents. The suffix is about to be sent anyway, so the digest costs no more than the difference plus the frontier.
Keying it with the connection's salt lets 8 bytes do; 16 unkeyed bytes would have had only 64-bit collision resistance.

## Naming tangles in messages

Repeating the 32-byte ID in the answer costs 32 + 12 + 32 bytes before any framing, above the 64 bytes allowed for an
unchanged feed. A channel number takes 1 to 2 bytes, also on every live delivery, and a reopened channel gets a new
number, so late messages of the old one need no further rule. The test of 2,000 unchanged feeds asserts the 64 bytes.

## What a gateway is

- *A caching replica* would verify and store most of the city's feeds on every relay.
- *A tunnel of whole sessions* would make each home keep a session for each device, with its own handshake.
- **A channel proxy** rewrites one number and copies the rest. The home keeps the reader's key for each channel, so it
  ends access itself, in order with the posts, and the gateway holds no authorization logic.

The handover from catching up to live broadcast is the risky part. A channel joins its link's group only when both the
channel and the group have sent the whole log, and `Live` marks that point on the same ordered connection.

## The unconfirmed suffix

A device that posted offline has a set that is no prefix of any relay's log. The first idea was a checkpoint that
excludes an arbitrary set of unacknowledged posts, with per-channel tracking of what the relay had confirmed. Offering
the prefix before the first unconfirmed post does the same with the existing prefix digest, and a wrong guess only falls
back to reconciliation, so the tracking was dropped.

## Access changes

Closing and reopening a channel on each change was the first design. It fails for a new device that downloads a feed from
a direct peer: the peer's own grant appears in the middle of the stream, so its access flips twice and the transfer restarts
twice. A channel now keeps the ranges that it withheld and requeues them. Only a member of a broadcast group is closed.

## What a direct peer can make a device keep

Each `Hello` stored an identity log, and identities are free. A quota would let a thief fill it so that a revocation is
not kept. So a stranger's log now stays in its connection's memory, and a member's is stored up to a size beyond which
the whole identity is refused. Measuring the heap under a lying peer showed two more gaps: channels were limited for each
connection but not for each feed (55 MB of decoders with 200 followed feeds), and answers were queued without limit.

## Graphs ahead of the disk

`Device::read_committed` waits for a barrier, and the engine's read check looks for an uncommitted grant. One mechanism
was considered. A barrier in the engine would make every `Open` on a busy relay wait for a commit, unless it first made
the same search for a grant. Judging by the durable prefix would need the control set of every prefix. Both stay.

## Narrow and interrupted links

These are the causes that tests on the virtual network found, in the order in which they appeared.

| Symptom | Cause | Change |
| --- | --- | --- |
| No progress in 2 s at 250 kbit/s | The session ended within the first 64 KiB chunk | Chunks start at 4 KiB and grow with the bytes sent, which needs no estimate of the rate |
| Still none, after pairing a device offline | The checkpoint included a linked identity post that the relay lacked, so all early posts were held ahead of it | The checkpoint ends before those posts, and a third attempt reconciles first |
| 10 MB took over 19 s on a 16 s link, once the window's floor followed the rate | A 64 KiB chunk in a 95 KB window is stop-and-wait | A chunk is at most a sixteenth of the window: under 18 s |

Live posts beside a download exceeded their 25 ms of added delay in 3 of 24 seeds. The window had grown from 608 to 886 KB on
one low sample. A slower growth alone made it 7 of 60, now right after each probe of the idle round trip. Restoring the window
without its target queue gave 1 of 60, and the smaller chunks above gave none.
