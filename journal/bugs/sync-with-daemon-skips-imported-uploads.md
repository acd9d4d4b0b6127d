# sync_with_daemon_skips_imported_uploads

**Found by** a model that tested the clients.

**Symptom.** Through a daemon, `sync` exited 0 while imported posts were still on their way to the relays.

**Cause.** As in [sync_reports_saved_during_reupload](sync-reports-saved-during-reupload.md), with the same fix.

**Test.** `tests/cases/storage/sync_with_daemon_skips_imported_uploads.py`.
