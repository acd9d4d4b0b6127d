# One unreadable sector on each of two homes blocked the refill of the third

**Found by** a model that tested the operator's tools.

**Symptom.** Two homes had EIO in different posts of a 120 kB feed. The third home's new disk got none of its posts, and replacing the
other two disks then lost the feed.

**Cause.** One unreadable entry failed the whole chunk that contained it. Both sectors were within one chunk, so neither home sent anything.

**Failed attempt.** While the store's read error persisted, chunks of the affected tangle to relays had one entry, so that each home sent all
that precedes its unreadable record. The feed was still lost, and the change was undone. From reading, the `Close` that follows the error
makes the receiver discard the chunks that it has yet to decode. So the sender must also delay that `Close` until its chunks are acknowledged.

**Rejected.** Repeating the failed read at once with one entry can fail on a cold cache, since the store reports a load's error to every read
of that tangle for 100 ms.

**Fix.** Single-entry chunks as in that attempt. After such a chunk's read fails, the channel sends no more posts, and closes once the peer
has acknowledged the earlier ones or refused them. The two homes thus advance the new disk in turn.

**Limits.** An unreadable sector costs its whole record, which may hold several posts. The refill still stops at a post that both homes
cannot read.

**Test.** The case `bad_sectors_block_refill`.
