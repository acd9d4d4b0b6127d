# stolen_key_revokes_recovered_key

**Found by** a model that tested the documented limits.

**Symptom.** After a recovery without a network, the new device joined one, and the stolen `manage` key revoked it.

**Cause.** That key's `add_key` has no revocation in its past. Any earlier `manage` key can therefore revoke it on old
parents, at any later time. Sending the revocations first, even signed by the recovery key, does not change that.

**Fix.** Only a new key is safe. Such a device now refuses a network from `connect`, the API or an invite, and asks for
`init --recover --network`, which replaces the key and keeps the posts. In place, that also works on a network that has
never had the identity.

**What remains.** A recovery whose relays were unreachable connects by itself when they return, and a direct sync publishes
the key too. Both lock the thief out early, at the price of this exposure until the recovery is repeated.

**Cost.** The phrase is typed twice, and the daemon must stop for it.

**Test.** `a_recovery_without_a_network_joins_one_only_with_the_phrase`, and
`tests/cases/keys/stolen_key_revokes_recovered_key.py`, which now supplies the phrase when asked.
