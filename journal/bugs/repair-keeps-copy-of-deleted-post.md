# repair_keeps_copy_of_deleted_post

**Found by** a model that tested `doctor --repair`.

**Symptom.** The text and edit of a repaired post with a file stayed on the disk after its deletion.

**Cause.** The parts stayed under the old IDs, which no deletion names.

**Fix.** The store records which message replaces each discarded post, and erases the old parts with that message. The record ends
if the original returns.

**Failed attempt.** Erasing them after the replacement. If a peer then returned the original, its file was lost and it stayed unsaved.

**Not covered.** The parts of a post whose two copies are both destroyed, since its ID is lost too.

**Tests.** The case of this name, and `repair_erases_file_of_returning_post`.
