# healed_partition_leaves_false_current

**Found by** a model that tested the limits.

**Symptom.** Up to 32 s after a partition had healed, a saturated fleet called feeds current without the other side's saved posts.

**Cause.** Those saves do not count, so only an inventory shows them. Reads waited for [its offers](current-without-saved-posts-after-healing.md), but not for its arrival.

**Fix.** A relay records which relays were cut off, if they were at least a fifth. From 6 s after the first reconnection, a read waits while two of the
tangle's three holders among them have sent no inventory. Waiting from the first moment would delay all reads after every partition, although the
promise allows 10 s. Waiting for any late relay would let one starved relay stop all reads.

**Cost.** Such reads wait, for at most 54 s.

**Test.** `no_read_is_current_without_an_inventory_that_is_overdue_after_a_partition`, in virtual time. The case needs six cores, and has not run with the fix.

**Not covered.** A smaller side, and a relay that takes over 4 s to reconnect to any relay of the other side.
