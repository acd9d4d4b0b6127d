# damaged_only_copy_holds_descendants

This bug is open.

**Found by** a model that tested the documented limits.

**Symptom.** Damage of more than one byte destroys the only copy of a post's body. The intact posts after it are held until
`doctor --repair` signs them again.

**Cause.** A post's ID and signature cover the hash of its body. The log stores the body and not that hash, so the header is lost with the body.

**Why no fix exists for the stored data.** The descendants name the lost post by its ID, and no peer shows a post before it has verified
the headers of all ancestors. Without the body's hash, rebuilding that header means finding a preimage of the ID. Showing the descendants
on this device alone would break that promise, and no relay would ever save them. They can enter the feed only under new IDs. That is not
automatic, because another device may still have the ancestor, and both versions would then appear.

**What could narrow it.** Storing the hash and a second signature for each unsaved own post would confine such damage to one text. That
needs a new record format, and a rule for an own post that can never get receipts for its body. It was not attempted. Damage that
reaches every copy of a header would still hold its descendants.

**Test.** `tests/cases/damage/damaged_only_copy_holds_descendants.py`, which is expected to fail.

**Independent check.** By a model that had not written the argument. The journal had no argument for this bug, so this checks the one in
docs/storage.md. It is sound once the only copy is destroyed: promise 3 requires the descendants to be held. It does not show that damage
must destroy that copy. A second local copy of each unsaved post, as the store keeps of roots, would survive the case's 200 bytes, and was not
tried. Devices do not scrub, and `doctor --repair` does not sign grants or revocations again. A log that lost whole final frames equals an
older disk, so only a record outside it can show the loss; relays have one in `CONFIG.run`. Approved for the holding only.

**Attempt with a second copy.** A prototype put each unsaved own post into the file `unsynced`, up to 256 KiB, and a repair took the lost
post from there. The case passed when it damaged only the log, and failed as it is written, since it damages every copy. The prototype was
not kept. Removing a text from that file takes a rewrite with two syncs: 200 saved posts caused 199 rewrites, against 3 without it.
Leaving the copies in the file would keep erased texts on the disk, unless every erasure waits for a rewrite, also across a crash and on a
full disk. That variant was not built.

The loss of whole final segments [is now reported](lost-index-hides-lost-segment.md).
