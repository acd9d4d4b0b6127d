# run_files_block_reissued_roster

**Found by** a model that tested `network reissue-roster`.

**Symptom.** The data directories and the roster were restored, while each `CONFIG.run` stayed. After a reissue, no feed was current,
and the relays reported only that they were catching up.

**Cause.** The run files required the lost version 4, and the command signed version 2.

**Fix.** The reissued version [exceeds the lost ones](reissued-roster-repeats-lost-version.md), and a relay's `problem` names the
missing version and the command. That number is unsigned, so it [blocks no change](relay-report-blocks-own-removal.md).

**Test.** `tests/cases/fleet/run_files_block_reissued_roster.py`.
