# full_disk_gets_sector_hint

**Found by** a model that tested the repair of damaged stores.

**Symptom.** "No space left on device" came with the hint about an unreadable sector.

**Cause.** The hint depended only on the cause `store_failed`, which covers every I/O error.

**Fix.** The command line reads the OS error code in the detail, and advises to free space. The API's cause stays the same.

**Test.** `tests/cases/damage/bad_sector_blocks_revocation.py`.
