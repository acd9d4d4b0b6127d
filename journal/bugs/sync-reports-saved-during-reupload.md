# sync_reports_saved_during_reupload

**Found by** a model that tested the operator's tools.

**Symptom.** Through a daemon, `sync` said "all of your posts are saved" while the device was uploading a file that all
homes had lost.

**Cause.** The command could see a running upload only in a device in its own process. For a daemon it checked
`unsaved_count` alone.

**Fix.** `GET /v1/status` has `is_uploading`, and `sync` uses it with and without a daemon.

**Cost.** The route visits every subscribed tangle once.

**Test.** `tests/cases/transfers/sync_reports_saved_during_reupload.py`.
