# A relay of the earlier release counts without its retained copies (open)

**Found by** a model that read the relay's code, and reproduced once on real processes. Of three relays of 7edd28b, one was upgraded after
a deletion. The other two got new disks and kept the old release, and then the upgraded one got a new disk. `network status --wait` passed
after each step, and the restored post had no text. With the two started on the new release, the post came back.

**Cause.** The earlier release neither offers nor accepts retained copies, and cannot say whether it has one. `is_counted` counts it anyway.

**Why it is open.** No fix was written; two were considered. Counting no such relay would fail the check between the steps of every
rolling upgrade while any deletion is retained. Not counting only one that is seen to fetch a deleted post anew needs a durable record for
each relay and feed, and misses the disks that were replaced before the observer's upgrade. Nothing can copy what only old relays hold.

**Test.** `a_relay_of_an_earlier_release_with_a_new_disk_counts_only_with_the_retained_copy` is expected to fail.
