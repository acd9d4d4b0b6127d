# repeated_traffic_prolongs_stalled_sync

**Found by** a model that checked a recorded history against the promises.

**Symptom.** After a roster change and the loss of all relay disks, no feed was current, and `tangle sync` ran for over 120 s on some devices.

**Cause.** The command counted each received post and every 16 KiB as progress.

**Fix.** [The progress rule](../transfer-progress.md). Empty answers and repeated reconciliations count only beyond what an earlier connection reached.

**Test.** `tests/cases/transfers/repeated_traffic_prolongs_stalled_sync.py`.
