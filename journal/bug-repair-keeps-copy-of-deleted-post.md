# repair_keeps_copy_of_deleted_post

**Found by** a model that tested `doctor --repair`.

**Symptom.** The text and edit of a repaired post with a file stay on the disk after its deletion.

**Cause.** `discard_held_posts` kept the parts under the old IDs, which no deletion names.

**Fix.** It queues their erasure, after the replacements.

**Not covered.** The parts of the destroyed post itself are not erased.

**Tests.** The case of this name.
