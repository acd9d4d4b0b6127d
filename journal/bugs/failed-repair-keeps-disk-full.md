# failed_repair_keeps_disk_full

**Found by** a model that followed a tester's lead.

**Symptom.** On a nearly full disk, `doctor --repair` failed, left a partial copy in the remaining space, and advised itself.

**Cause.** No error path removed the temporary file.

**Fix.** A failure removes it, and the error names the file and the space that its copy needs.

**Test.** `tests/cases/damage/bad_sector_blocks_revocation.py`.
