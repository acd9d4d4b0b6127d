# lost_post_repeats_event_for_other_client (open)

**Found by** the simulator, in 3 of 400 seeds with the workloads `device-damage` and `events`, once that had a second, lagging client.

**Symptom.** Damage takes a post that one client has had. A second client reads past it before it is fetched again. The first client then
gets its `post` event a second time, and those of its descendants.

**Cause.** `renumber_lost_posts` gives a missing post a new arrival number when any stream passes it, or that stream would never get it.
The number is shared by all clients.

**What a fix needs.** The post must keep its number, and the second client's cursor must record which numbers it has passed while they were
missing, as it does for a feed that was left. No fix was attempted.

**Test.** The expected failure of this name in `crates/tangle-device/tests/device/damage.rs`.
