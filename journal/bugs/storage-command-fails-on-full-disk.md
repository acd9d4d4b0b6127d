# storage_command_fails_on_full_disk

**Found by** a model that tested the operator's tools.

- **Promise:** on a full disk "Reads continue" (docs/development/storage.md, "Failures"). `tangle storage` shows the disk use.
- **Symptom:** beside a daemon whose commit has failed with `ENOSPC`, `tangle storage` without options exits 1 with "cannot write
  to the store ...; the change is kept in memory", although no change was requested. `GET /v1/storage` answers.
- **Frequency:** every run. The control passes. 7edd28b has it too.
- **Cause:** `crates/tangle/src/commands/storage.rs:56` always sends `PATCH /v1/storage`, whose handler
  (`crates/tangle-api/src/routes/storage.rs`, `change_storage`) waits for a commit.

**Fix.** Without options, the command only reads.

**Test.** `tests/cases/storage/storage_command_fails_on_full_disk.py`.

**Cost.** None.
