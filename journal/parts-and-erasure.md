# Parts and erasure

A deleted ID number stayed on every disk and in every later export. Encryption needed a way to give each of 2,000 readers only its
own envelope of a rotation. Both need bytes that belong to a post and can be absent.

## How parts travel

| Option | Cost |
| --- | --- |
| Always fetch them after the post | One more round trip on every hop, for each edit and each rotation |
| Push them in a message after the post | The receiver must buffer them until the post is committed, so they miss its commit and its forwarding |
| Put them in the post stream, and fetch only what is still missing | Chosen. Flow control, decoding jobs, quotas, held posts and exports cover them unchanged |

The first two were rejected on paper. The first version dropped a held post's slices, to fetch them later. A shuffled import then
lost an edit's text for good, because a file cannot be asked again.

## Finding one envelope

| Option | Cost at 2,000 readers with 80-byte envelopes |
| --- | --- |
| One part each, stored with its proof | 860 kB a rotation, computed; and a reader cannot tell "none for me" from "withheld" |
| Sorted parts and a binary search | 11 reads a reader, and the same doubt |
| Hash buckets, stored in groups of 64 that share a proof | Chosen. Under 180 kB in all, and under 750 bytes a reader; tests pin both bounds |

The writer tries 64 bucket counts and takes the one with the smallest largest bucket. With one fixed count, a few readers would share
a bucket with four or five others.

## Where a ban is enforced

Bodies leave a node by streams, broadcasts, fetches, exports and pages. A check in each would have to be repeated in every later one, so
the store applies the committed changes before any read. That moved the rules of changes from the device's view to `tangle-core`.

A ban could have been derived on each read, without markers. But "retained, and not to be released after a restore until someone uploads it"
is not a function of the log, so it needs a stored marker anyway.

A record for each retained post would let one member fill a relay's memory with deletions. Commit order gives a cheaper form: a log range
for each hour, at most 168 for a tangle.

## What the simulator found

- An unsaved post that was deleted and then restored had no text anywhere, so no home signed for it and it stayed unsaved for ever. A
  receipt now covers any post with an erasing change as its header.
- A parked operation was allowed to wait for only the one read that a job had prefetched. Sending a post with parts takes two reads, which
  then displaced each other for ever on a disk without a cache.

## Edits of version 0.1

They have their text in a `merge` body, so erasing them means accepting such posts without bodies, which had been refused so that no
peer could strip a deletion. A header tells only the body's length. Every change without text has at most 36 bytes, so only longer
bodies may be detached. A stripped one counts as missing and is fetched from the next peer.
