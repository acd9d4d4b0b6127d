# lost_post_repeats_event_for_other_client

**Found by** the simulator, in 3 of 400 seeds with the workloads `device-damage` and `events`, once that had a second, lagging client.

**Symptom.** Damage takes a post that one client has had. A second client reads past it before it is fetched again. The first client then
gets its `post` event a second time, and those of its descendants.

**Cause.** `renumber_lost_posts` gives a missing post a new arrival number when any stream passes it, or that stream would never get it.
The number is shared by all clients.

**Fix.** A renumbering records each post's former number, and takes a sequence number like the [deletion of a feed](../event-cursors.md).
Each cursor notes its position there, so the post returns as `post_update` exactly for the clients that had passed the former number. A
deferred message is recorded with the number of its release. A post whose ID and signature are both lost is recognized when it completes its child.

**A second cause.** If that child arrived in the same batch as the post, it was discarded before it was completed, and the post's number with it.

**Test.** `each_client_gets_a_lost_post_once` in `crates/tangle-device/tests/device/damage/events.rs`.
