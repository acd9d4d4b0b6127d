# A relay of the earlier release counts without its retained copies

**Found by** a model that read the relay's code, and reproduced once on real processes. Of three relays of 7edd28b, one was upgraded after
a deletion. The other two got new disks and kept the old release, and then the upgraded one got a new disk. `network status --wait` passed
after each step, and the restored post had no text.

**Cause.** The earlier release neither offers nor accepts retained copies, and cannot say whether it has one. `is_counted` counted it anyway.
An upgraded relay with a new disk counted itself too, although it could get no copy from the old ones.

**First fix.** A relay counted old ones until it saw a refill or a roster change. It could not see a change from before the first upgrade, or a
feed whose homes are all old. Asking an old relay for the copy does not work: it serves one only to the author's devices.

**Fix.** The status fails while any connected relay is from before 90e0eba8. That release is the oldest from which a network upgrades.

**Tests.** `a_relay_of_an_earlier_release_with_a_new_disk_counts_only_with_the_retained_copy` and
`the_status_fails_while_any_relay_cannot_pass_on_retained_copies`.
