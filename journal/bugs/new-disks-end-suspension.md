# new_disks_end_suspension

**Symptom and cause.** A suspension lived in the memory of a majority, so new disks ended it.

**Fix.** The [fleet log](../fleet-log.md). An exclusion is an entry of the log.

**Test.** `new_disks_of_other_relays_keep_the_last_home_current` and `each_new_disk_becomes_complete_while_a_relay_stays_absent`.
