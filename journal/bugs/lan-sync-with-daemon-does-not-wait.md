# lan_sync_with_daemon_does_not_wait

**Found by** a model that tested the command line and the local network.

**Symptom.** With a daemon and without a relay network, `sync` exited 0 with 203 of 20,000 posts.

**Cause.** Only a device in the command's own process waited for the local network.

**Fix.** Both wait, by the status of [slow_lan_sync_succeeds_incomplete](slow-lan-sync-succeeds-incomplete.md).

**Cost.** Through a daemon, a `sync` that reaches no relay ends at least 3 s later.

**Test.** `tests/cases/local-network/lan_sync_with_daemon_does_not_wait.py`.
