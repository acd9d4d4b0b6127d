# thief_destroys_posts_with_files

**Found by** a model that tested devices.

**Promise.** ERASE-3, ERASE-5.

**Symptom.** A thief deleted a post whose file the other device had never downloaded. After the homes' period, neither the file nor the retained text could be restored.

**Cause.** A device demanded banned bytes only for a restore, and a restore needs every file.

**Fix.** A device that retains a text fetches its files when the erasure arrives. It syncs an unfollowed feed daily while it lacks an own file there. See [own-copies.md](../own-copies.md).

**Test.** `tests/cases/devices/thief_destroys_posts_with_files.py`, `a_thiefs_deletion_of_a_post_with_a_file_is_undone_after_the_homes_period`, and the workload `own-copies`.

**Cost.** An honest deletion also makes the person's other devices download the files, which they keep for their retention period.
