# direct_sync_fails_after_finished_exchange

**Found by** a model that tested the fixes of `sync` on a local network.

**Symptom.** `sync PEER_TICKET` failed if the peer stopped within 3 s after a complete exchange.

**Cause.** [Any wait for answers](direct-sync-ends-during-joined-download.md) required a second sync.

**Fix.** Only a wait that brought posts or started a transfer does.

**Test.** `tests/cases/local-network/direct_sync_fails_after_finished_exchange.py`.
