# repair_keeps_copy_of_deleted_post

**Found by** a model that tested `doctor --repair`.

**Symptom.** The text and edit of a repaired post with a file stay on the disk after its deletion.

**Cause.** `discard_held_posts` kept the parts under the old IDs, which no deletion names.

**Open. Tried and undone:** erasing them after the replacements. If a peer then returned the original post, its file was lost and it stayed
unsaved. `repair_erases_file_of_returning_post` guards against that. The deletion of the replacement must trigger the erasure instead.

**Not covered.** The parts of the destroyed post itself are not erased.

**Tests.** The case of this name, an expected failure.
