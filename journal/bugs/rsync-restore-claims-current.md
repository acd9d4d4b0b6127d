# A directory that `rsync` restored in place counted as intact

- **Found by:** A model that tested restores.
- **Symptom:** Feeds were current without a post saved after the copy.
- **Cause:** `rsync` skips the unchanged marker, and the run file changed only at a start.
- **Fix:** The run file gets the count of committed posts every 250 ms and at a clean stop.
- **Test:** `tests/cases/fleet/rsync_restore_claims_current.py`.
- **Cost:** Up to four small synced writes a second beside the configuration. A copy that lacks only the last 250 ms before a crash is not recognized. After a downgrade, the store counts as replaced once.

The first version replaced the file by a rename, and its temporary files made copies of the directory fail.
