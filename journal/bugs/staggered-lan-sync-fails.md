# staggered_lan_sync_fails

**Found by** a model that tested the fixes of `sync` on a local network.

**Symptom.** A `sync` that started just before its peers' ended got all posts, and exited 1.

**Cause.** Only a first peer prolonged the others' wait. And a channel that was just opening when its peer left counted as an
interruption, which also failed `concurrent_lan_sync_fails` in 5 of 12 runs.

**Fix.** Each additional peer prolongs the wait, and only a channel that has carried over 8 KiB can be interrupted.

**Failed attempt.** Counting a shorter exchange as finished once it had brought a post.

**Test.** `tests/cases/local-network/staggered_lan_sync_fails.py`.
