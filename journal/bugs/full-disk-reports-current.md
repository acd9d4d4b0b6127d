# full_disk_reports_current

**Found by** a model that tested full and failing disks.

**Symptom.** With a full disk, `sync` exited 0 and called a feed current that had 0 of 1,001 posts.

**Cause.** Currentness followed only the channel's progress, and `delivery_problem` needed an unsaved post.

**Fix.** While the store's last commit has failed, no feed is current, and `delivery_problem` is `storage_failed` from
the time of the first failure.

**Cost.** `sync` on such a device fails after its 15 s without progress.

**Test.** `tests/cases/storage/full_disk_reports_current.py`.
