# recovery_fails_with_one_relay

**Found by** a model that tested the fixes of conversations and recoveries.

**Symptom.** On a network of one relay, a recovery that had taken effect exited 1.

**Cause.** The check for refusing relays required a save, which needs two.

**Fix.** One receipt suffices.

**Test.** The case of this name.
