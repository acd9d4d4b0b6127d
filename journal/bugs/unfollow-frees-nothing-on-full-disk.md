# unfollow_frees_nothing_on_full_disk

**Found by** a model that stress-tested devices.

**Symptom.** A feed filled a device's disk. Unfollowing it freed nothing, so every post was refused.

**Cause.** An eviction zeroes bytes only after its commit, which waited behind a failed commit of that feed's further posts.

**Fix.** While a commit fails, copies of the eviction's records are written ahead of it, 32 in a frame, with the reserve file's space if
necessary. Their bytes are then zeroed, and adjacent slots as one range. The sweep also waits for the feed's uncommitted posts.

**Cost.** Each early eviction is written and zeroed twice. No format changes.

**Fixed later.** [short_texts_keep_disk_full](short-texts-keep-disk-full.md).

**Test.** `tests/cases/storage/unfollow_frees_nothing_on_full_disk.py`, and the last test in `crates/tangle-store/tests/store/space.rs`, which
crashes at each disk call.
