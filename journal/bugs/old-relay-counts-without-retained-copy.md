# A relay of the earlier release counts without its retained copies (partly fixed)

**Found by** a model that read the relay's code, and reproduced once on real processes. Of three relays of 7edd28b, one was upgraded after
a deletion. The other two got new disks and kept the old release, and then the upgraded one got a new disk. `network status --wait` passed
after each step, and the restored post had no text.

**Cause.** The earlier release neither offers nor accepts retained copies, and cannot say whether it has one. `is_counted` counted it anyway.
An upgraded relay with a new disk counted itself too, although it could get no copy from the old ones.

**Fix.** A relay stores the roster version of its first start on this release, and voids it when an inventory shows that any store is being
refilled. After that, after a roster change, or with an old substitute, a feed with deleted posts and an old target is short of copies until
that target is upgraded. Without such a change the check passes, and its verdict allows only a restart.

**Rejected.** Counting no old relay, or none that was ever added or replaced, fails the check between the steps of an ordinary rolling upgrade.
Asking an old relay for the copy does not work: it serves one only to the author's devices.

**Tests.** `a_relay_of_an_earlier_release_with_a_new_disk_counts_only_with_the_retained_copy` and
`relays_of_an_earlier_release_count_until_a_disk_or_the_roster_changes`.

**Cost.** One stored value, and two fields in the status details. The rule is conservative: a torn commit counts as a refill, and it covers
expired deletions and feeds that the change did not move. Removing a dead relay then waits for the upgrade, or needs `--force`.

**Still open.** No upgraded relay sees a change from before the first upgrade, or a feed whose homes are all old. Those copies are
counted as the earlier release counted them.
`a_disk_that_was_replaced_before_the_first_upgrade_counts_only_with_the_retained_copy` is expected to fail.
