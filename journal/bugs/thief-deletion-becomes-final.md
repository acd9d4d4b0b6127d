# A thief's deletions were final if nobody revokes the key in time

**Found by** a model that tested the documented limits.

A stolen device deletes or removes saved posts. If its key is revoked only after the retention period, no copy is left, although no
machine has failed.

**Why every fix has a cost.** Take two histories that are equal until the period ends. In one the owner deleted the post, and in the other a thief
did, with the same key. Every relay and device has received the same bytes in both, so each does the same in both. Erasure demands
that no copy remains in the first, and a restore demands one in the second. Encrypting the copy changes nothing, since whoever can
decrypt it for a restore still has the text. Only more input can separate the two, and each kind gives up a promise:

| Option | What it costs |
| --- | --- |
| The author's other devices keep their copies until the deletion is confirmed on them | A deleted text stays on every other device by default. It does not help a person with one device |
| A deletion needs a second key or the 24 words | A person with one device at hand cannot delete, and an admin cannot remove in a hurry |
| Relays keep a copy that is sealed to the recovery key | Nothing is ever erased for whoever obtains the 24 words |

**Fix.** A form of the first option. The author's other devices keep a copy until a period after their user has seen the deletion: a page
has listed the post as erased, and the feed is then marked as read. A page alone would let any program end the retention, and a read marker alone
would miss the deletion of an old post. A restore fetches from those devices through the home, so an admin can undo a thief's removal too.

**What remains.** For a person with one device the argument holds, and `docs/guide/erasure.md` states it as a limit.

**Tests.** `tests/cases/erasure/thief_deletion_becomes_final.py`, and
`another_own_device_retains_a_deleted_post_until_a_period_after_its_user_has_seen_that`.
