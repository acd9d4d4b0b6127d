# A backup hid the loss of a store's last segment

**Found by** a model that tested the store's faults, by reading, and reproduced by one that tested backups.

**Symptom.** A relay is killed, and loses a last segment that its index does not list yet. `relay check` fails on the store, but
`relay backup` succeeds, and so does `relay check` on the copy, which lacks the segment's posts.

**Cause.** Only the file `NUMBER.last` [shows such a loss](lost-index-hides-lost-segment.md), and the backup left it out.

**Fix.** The backup reads that number before it copies the segments, and creates the file in the copy before it checks it. A number that
is read later could name a segment that a running relay has just started.

**Test.** `each_segment_or_pack_that_is_lost_together_with_the_index_is_reported` now backs up each intact, damaged and recovered store.
