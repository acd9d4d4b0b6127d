# A direct sync hangs on a full disk

**Found by** a model that tested real processes.

**Symptom.** `tangle sync PEER_TICKET` made no progress for 120 s if either disk was full, and then named no cause.

**Cause.** The sync waits for both devices to commit, and ignored failed commits.

**Fix.** A device whose commits fail ends a direct sync once it has sent nothing for 3 s, and names its disk in the refusal.
Ending it at the first failure would keep that device's unsaved posts from being copied.

**Test.** `direct_sync_hangs_on_full_disk`, and `a_direct_sync_with_a_full_disk_copies_that_devices_posts_and_names_the_cause`.

**Cost.** None. A full disk at a peer of 5e1c89f8 still takes the timeout.
