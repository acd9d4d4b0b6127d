# restart_forgets_early_evictions

**Found by** a model that tested the fix of [unfollow_frees_nothing_on_full_disk](unfollow-frees-nothing-on-full-disk.md), which caused it.

**Symptom.** A feed was unfollowed or left on a full disk, and the daemon stopped while its commit still failed. Once the feed was followed
again, `sync` succeeded although up to 820 of 3,000 texts were missing.

**Cause.** Early frames made the erasures durable, while the sweep that records them stayed in the failed commit. A follow requested only
the entries below the sweep's index.

**Fix.** Each early frame also has the value `refill/1/FEED`, the index below which texts may be evicted. A followed feed with that value
is refilled from there, also at a start. Writing the sweep itself early was rejected: a frame has only some of a step's erasures, so a
restart would have skipped the others.

**Cost.** One more value for each unfollowed feed. A follow after an unfinished sweep examines the whole log.

**Test.** `tests/cases/storage/restart_forgets_early_evictions.py`, and the crash test in `crates/tangle-store/tests/store/space.rs`.
