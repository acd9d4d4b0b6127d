# damaged_only_copy_holds_descendants

**Found by** a model that tested the documented limits.

**Symptom.** Damage of more than one byte destroyed the only copy of a post's body. The intact posts after it were held.

**Cause.** A post's ID covers the hash of its body. The log stores the body and not that hash, so the header was lost with the body.

**Fix.** Each unsaved own post has a [second copy](../second-copy.md), whose header and body are separate records.

**Failed attempt.** Copies in the file `unsynced`. Removing a text took a rewrite with two syncs: 200 saved posts caused 199 rewrites.

**Limit.** If both copies of a header are lost, promise 3 requires its descendants to be held. A model that had not written that
argument checked it.

**Tests.** The case of this name, and `crates/tangle-store/tests/store/copies.rs`.
