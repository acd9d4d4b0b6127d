# recovery_sync_leaves_feeds_unnamed

**Found by** a test that failed now and then, and traced by a model that tested the documented limits.

**Symptom.** After a recovery without a network, `sync PEER_TICKET` succeeded, and names and texts stayed encrypted for good.

**Cause.** The old identity epochs are sealed to the recovery key, which was gone by then. The new key got them only if the
old device handled its `add_key` before the revocation that the same sync brought.

**Fix.** A direct sync fails with `recovery_phrase_required` if a feed needs the recovery key and no other device is live.
The command then asks for the phrase. The device holds the key in memory for one more sync, and seals the epochs to itself.

**Cost.** A script must pass the phrase on stdin, or as `recovery_phrase`.

**Test.** `a_sync_after_a_recovery_without_a_network_needs_the_phrase_and_keeps_the_keys`, and
`tests/cases/keys/recovery_sync_leaves_feeds_unnamed.py`, which now supplies the phrase.
