# unwritable_run_file_hides_lost_store

**Found by** a model that read the fix of [read_only_run_file_claims_current](read-only-run-file-claims-current.md).

**Symptom.** A home cannot write `CONFIG.run`. It runs on an empty volume behind a partition, saves a post with an absent home, and returns
to its own volume. The feed is current without the post.

**Cause.** With an unwritable file and a store that was not empty, the relay reported no lost store, so that plain restarts would not stall.

**Fix.** An unwritable file proves nothing about the last run, so it counts as a missing one. A relay that cannot replace the file now
overwrites it, so a read-only or full directory alone does not have that effect.

**Cost.** Such a relay has the stall of [missing_run_file_blocks_currentness](missing-run-file-blocks-currentness.md) after each
restart during another relay's absence.

**What remains, by reading.** A file that is unwritable only during a run that no reachable relay saw leaves the machine as it was before
that run. That is the snapshot case of [currentness_misses_unseen_saves](currentness-misses-unseen-saves.md).

**Test.** `a_read_only_run_file_hides_no_run_on_another_volume`.
