# concurrent_lan_sync_fails

**Found by** a model that checked a fix of `sync` for false failures.

**Symptom.** Of five members that ran `sync` together without a relay network, one exited 1 with all posts, in 5 of 5 runs.

**Cause.** Success required a connected peer at the end, and the others had exited.

**Fix.** `sync` returns the last status in which a peer was connected and the exchange had been finished for 1 s.

**Test.** `tests/cases/local-network/concurrent_lan_sync_fails.py`.
