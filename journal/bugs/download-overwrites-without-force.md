# download_overwrites_without_force

**Found by** a model that tested the clients.

**Symptom.** `download --output photos/` and `export NAME/` replaced a regular file of that name without `--force`.

**Cause.** The test for an existing file fails with `ENOTDIR` on a trailing slash, and the atomic write drops the slash.

**Fix.** Both commands refuse a path with a trailing slash that is no directory. `export` also refuses a directory
before it starts.

**Test.** `tests/cases/attachments/download_overwrites_without_force.py`.
