# starved_home_delays_save_of_large_feed

**Found by** a model that attacked the [exclusion of starved relays](../starved-relays.md) before its release.

**Symptom.** One home was dead, and a second was short of CPU for 5 s. A save then waited for a substitute's copy of 10 MB, although
both running homes were idle and had the feed.

**Cause.** The relay stayed excluded for 30 s after its last late timer.

**Fix.** Until the checkpoint that shows the substitutes' copies, the starvation ends 1.2 s after the last late timer.

**Cost.** While the starvation lasts, the save still waits for the copy, as after a crash: 37 s for 30 MB at 10 Mbit/s, instead of 0.6 s.

**Test.** The case, and `a_recovered_home_returns_at_once_while_a_substitute_still_copies_its_feed`.
