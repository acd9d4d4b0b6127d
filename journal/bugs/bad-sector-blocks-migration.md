# bad_sector_blocks_migration

**Found by** a model that tested the repair of damaged stores.

**Symptom.** A store of version 1 with one unreadable sector never opened. `doctor --repair` failed with the I/O error, and
advised itself.

**Cause.** Before it replaces a file, the repair probes the disk by reading the format version. Without a catalog that reads the
first segment, including the bad sector.

**Fix.** The probe reads only the `format` file. It still refuses a newer version.

**Test.** `tests/cases/upgrades/bad_sector_blocks_migration.py`.
