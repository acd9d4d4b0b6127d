# undo_restores_thiefs_deleted_post

**Found by** a model that tested the previous fixes.

**Symptom.** After a recovery, `undo --yes` published a thief's post again that the owner had deleted.

**Cause.** A recovery revokes the owner's earlier key too, so its deletions were listed like a thief's.

**Fix.** A change that takes down a post of the same person's already revoked key is disputed. It is listed apart, and undone only
by its key. No rule can decide it: a thief who revokes the owner's device and deletes its posts signs the same history.

**Test.** The case of this name.

**Cost.** A thief's deletions of a retired device's posts need `--key` too.
