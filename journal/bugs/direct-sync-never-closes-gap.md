# direct_sync_never_closes_gap

**Found by** a model that tested the command line and the local network.

**Symptom.** Without a daemon or relays, repeated `sync PEER_TICKET` with a holder of the key left a post `awaiting_key`.

**Cause.** The command ended before its device requested the key. Only the sync with relays waited for that.

**Fix.** The wait of [direct_sync_skips_join_request](direct-sync-skips-join-request.md) also covers key repairs, for at most 15 s.

**Test.** `tests/cases/events/direct_sync_never_closes_gap.py`.
