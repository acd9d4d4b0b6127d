# damped_homes_block_saves_after_healing

**Found by** a model that tested the core.

**Symptom.** After the seventh cut of two homes, a post stayed unsaved for as long as a substitute took to copy 300 MB.

**Cause.** As in [damped_home_delays_save_of_large_feed](damped_home_delays_save_of_large_feed.md), with both homes damped.

**Fix.** The same. Ending the damping only at a later exclusion of another relay would have missed this, since one view excludes both.

**Cost.** The same.

**Tests.** The case.
