# repeated_traffic_prolongs_stalled_sync (open)

**Found by** a model that checked a recorded history against the promises.

**Symptom.** After a roster change and the loss of all relay disks, no feed was current, and `tangle sync` ran for over 120 s on some devices.

**Cause.** `RelayWait` counts each received post and every 16 KiB as progress, unless an upload is stalled. Those devices exchanged 1 to
6 kB/s. That traffic was not traced. It vanished in one run without evictions and in one without restores, so it may be repeated requests
for restored texts that were evicted.

**Left to try.** Counting only `progress_count`, which needs a check on slow downloads. With evicted texts, each reconnection raises that too.

**Test.** The case of this name, an expected failure. Its traffic is live posts.
