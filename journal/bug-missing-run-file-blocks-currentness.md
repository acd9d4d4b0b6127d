# missing_run_file_blocks_currentness (open)

**Found by** a model that tested the fix of [unseen_return_claims_current](bug-unseen-return-claims-current.md), which causes it.

**Symptom.** One of three relays is down. A second restarts on its own data directory, but without `CONFIG.run`. No feed is current
until the absent relay is suspended, after 15 minutes by default.

**Cause.** Without the file, the relay cannot exclude a run on another volume that saved a post with the absent one. The others
therefore stop vouching for that pair.

**Rejected by reading.** Reporting the store's own last run would end the stall, and bring back the wrong answer after such a run.
We kept the fix, since a wrong answer is worse.

**Test.** `tests/cases/missing_run_file_blocks_currentness.py`, which is expected to fail.
