# recovered_device_skips_provisional_relay

**Found by** a model that tested the local network.

**Symptom.** A device that was recovered in an outage uploaded nothing to a provisional relay.

**Cause.** Only the gateway's `Synced` ended `withholds_uploads`, and the earlier keys came later from a peer.

**Fix.** A peer's `Synced` repeats the check if the gateway has synced the identity log.

**Test.** `a_recovered_device_uploads_once_a_peer_has_brought_the_keys_that_its_gateway_lacks`.
