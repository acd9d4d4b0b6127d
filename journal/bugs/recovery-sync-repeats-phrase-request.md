# recovery_sync_repeats_phrase_request

**Found by** a model that tested the local network.

**Symptom.** With unreachable relays, `sync PEER_TICKET` kept asking for the phrase that it was given.

**Cause.** `KeyRepair::flush` did not check a feed after new keys while a relay was expected, so `needs_phrase` was stale.

**Fix.** It checks the feeds that need the phrase at once.

**Test.** `tests/cases/keys/recovery_sync_repeats_phrase_request.py`.
