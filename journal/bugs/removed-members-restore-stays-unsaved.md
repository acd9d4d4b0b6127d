# removed_members_restore_stays_unsaved

**Found by** the simulator, seeds 9603207 and 9604899 at 6eefbd6.

**Symptom.** An offline device deleted and restored a post while its member was removed. The restore stayed unsaved, and the device kept
changing its gateway.

**Cause.** Another device had edited the post concurrently with the removal. A restore's receipt covers the edits, so the homes signed only
for headers. That counts on a device that lacks those bytes, but this one could not read the edit's header, and so believed that it had all.

**Fix.** On a device without access, such a receipt counts for a restore once the home has fetched what the device has, and refused nothing.

**Cost.** As on any device that lacks bytes, a second home may sign before the uploaded text has reached it.

**Test.** `a_removed_members_restore_is_saved_without_an_edit_that_its_device_cannot_read`.
