# export_fails_without_hard_links

**Found by** a model that tested the fixes of commands and roster forks.

**Symptom.** On exFAT through FUSE, `export` and `download` failed without `--force`.

**Cause.** A regression of [the rename that replaces nothing](concurrent-downloads-overwrite-file.md), which needs `RENAME_NOREPLACE` or a hard link.

**Fix.** Without either, the path is checked just before a plain rename.

**Test.** `tests/cases/storage/export_fails_without_hard_links.py`.
