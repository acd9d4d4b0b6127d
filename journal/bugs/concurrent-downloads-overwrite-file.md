# concurrent_downloads_overwrite_file

**Found by** a model that tested the command line and the local network.

**Symptom.** Two downloads of different files with one name both succeeded, and left one file.

**Cause.** The path was checked before the transfer, and the final rename replaced any file. `export` had the same race.

**Fix.** Both commands write through `write_file`, whose rename replaces a file only with `--force`.

**Test.** `tests/cases/attachments/concurrent_downloads_overwrite_file.py`.
