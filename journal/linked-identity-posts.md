# Long runs of linked identity posts

## The problem

A post links its author's identity heads, so a thief who adds a megabyte to the log makes the owner's next post in every
feed carry that megabyte. At 32 kbit/s that is 270 s a feed, and a key notice waits as long. This caused 24 of the 53
failures in 100,000 simulator seeds.

Such posts enter a feed's log only with the post that links them. No checkpoint covers half of a run, so a connection
that was shorter than the run made no progress. A grant to 1,000 people has the same shape without any thief.

## Options

Only the last was built. The others have no measurements.

| Option | Problem |
| --- | --- |
| Link only the key proof and the revocations | A `revoke_key` has the flood in its past, so the notice carries it anyway. |
| Link a long log in every feed as soon as it arrives | It moves the cost to whichever connection the device has then, and spreads the flood to all members. |
| Send the linking post alone, and let the receiver fetch ancestors | One round trip for each post: 135 posts did not arrive in 10 s when a bug forced this path. |
| Let unlinked identity posts into the log | Strangers could change a feed's digest. |
| Ask before a long run. The receiver reports what it holds, and copies the rest from the identity log | Chosen. An offer and its answer take 360 bytes and one round trip, in place of 1.1 MB. |

## What went wrong on the way

- A copy costs the sender no bandwidth, so it would have bypassed the limit of an address. The offer states a size, the
  gateway charges it, and the home copies no more.
- The home sent the whole run straight back in a broadcast, because released held posts had no source. The owner's channels
  now leave the broadcast group before such a run, and get an offer.
- A home compacts a channel that has received no bytes, and so dropped copies that waited for a busy store. The simulator
  found that in its 38th seed.
- Held posts are on one home only. An upload resumes as long as the device returns to the same home.
