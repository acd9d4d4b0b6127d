# read_only_run_file_claims_current

**Found by** a model that tested the fix of [unseen_return_claims_current](unseen-return-claims-current.md).

**Symptom.** `CONFIG.run` exists in a directory that has become read-only. From the relay's second lost store on, an unseen meeting
with an absent home went unreported, and a reader was current without a saved post.

**Cause.** The relay reported the file's stale run for every lost store, and the others ignore a report that they have had.

**Fix.** If the file cannot be written and the store is empty, the last run counts as unknown, as it does without a file.

That left out stores that are not empty: [unwritable_run_file_hides_lost_store](unwritable-run-file-hides-lost-store.md).

**Test.** `tests/cases/fleet/short_packet_loss_claims_current.py --read-only-run-file`.
