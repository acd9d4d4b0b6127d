# direct_sync_ignores_peers_join_request

**Found by** a model that tested the fix of [direct_sync_skips_join_request](direct-sync-skips-join-request.md).

**Symptom.** An admin without a daemon never answered the request of the peer that it synced with.

**Cause.** The command waited only for its own device's requests.

**Fix.** With an open invite it stays for 3 s, and longer while it answers.

**Test.** `tests/cases/local-network/direct_sync_ignores_peers_join_request.py`.
