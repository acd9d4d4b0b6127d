# A thief's deletions are final if nobody revokes the key in time

**Found by** a model that tested the documented limits. **Open**: the case `thief_deletion_becomes_final` still fails.

A stolen device deletes or removes saved posts. If its key is revoked only after the retention period, no copy is left, although no
machine has failed.

**Why no fix exists.** Take two histories that are equal until the period ends. In one the owner deleted the post, and in the other a thief
did, with the same key. Every relay and device has received the same bytes in both, so each does the same in both. Erasure demands
that no copy remains in the first, and a restore demands one in the second. Encrypting the copy changes nothing, since whoever can
decrypt it for a restore still has the text. Only more input can separate the two, and each kind gives up a promise:

| Option | What it costs |
| --- | --- |
| The author's other devices keep their copies until the deletion is confirmed on them | A deleted text stays on every other device by default. It does not help a person with one device |
| A deletion needs a second key or the 24 words | A person with one device at hand cannot delete, and an admin cannot remove in a hurry |
| Relays keep a copy that is sealed to the recovery key | Nothing is ever erased for whoever obtains the 24 words |

**What narrows it.** The period runs on each of the author's devices from when that device receives the change, so one that was offline
still has its full period. It is a setting of each device and relay. Within it, a revocation now
[reaches every home](revocation-does-not-suspend-expiry.md), and the copies [survive new disks and rosters](drain-destroys-retained-copies.md).

**Independent check.** By a model that had not written the argument. The argument is sound while erasure is promised: both histories
have the same bytes, so no peer can keep a copy in only one. It holds equally for a dishonest admin's removal. Erasure is the product's
choice, and the brief's first promise has no exception for it. One narrowing that gives up no promise has not been made: the author's
other devices could warn of another device's deletions before their copies expire.
