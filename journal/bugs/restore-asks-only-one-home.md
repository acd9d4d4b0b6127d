# A restore failed on a home that had missed the post

**Found by** a model that tested deletions and restores; the manual also listed it as a limit. One home was down while a post was saved
and deleted. A device that this home served later could not restore the text, which the other two had.

**Cause.** A device fetches from one home, and homes never gave each other retained bytes.

**Fix.** [Every home now gets the retained copy](drain-destroys-retained-copies.md). If it arrives after the restore, the home tells
its devices, and the restoring one asks again. Routing the request to each home in turn was not built: it would have left two copies
where there should be three.

**Tests.** The case `restore_asks_only_one_home`, and `a_deleted_post_is_restored_with_its_edit_and_file_after_all_disks_were_replaced`.

**Cost.** The device still asks one home. If that one has a shorter retention setting than the others, or runs the previous release, it
may have no copy while they do.
