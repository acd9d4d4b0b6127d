# interrupted_lan_sync_succeeds

**Found by** a model that tested the command line and the local network.

**Symptom.** After its source was killed, `sync` exited 0 with 908 of 3,000 posts, because another device was connected.

**Cause.** Only open connections counted as unfinished transfers.

**Fix.** The device records the transfers that end with their connection, until the same peer resumes them. `sync` waits for those that were interrupted during its run, and then fails.

**Limits.** It also fails if another peer has supplied the rest. A second `sync` then succeeds.

**Test.** `tests/cases/local-network/interrupted_lan_sync_succeeds.py`.
