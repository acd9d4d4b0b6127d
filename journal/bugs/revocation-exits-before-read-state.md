# A revoking command exits before the read state has moved

**Found by** a model that tested real processes.

**Symptom.** After `tangle app revoke` without a daemon, a device that had been off never got the muting and the marks.

**Cause.** A revocation replaces the mailbox, and a device filled the new one only after 2 s on one connection. It could also
sign before the old one had loaded.

**Fix.** An online revocation waits until the old mailbox has loaded. Every device that learns of it stores its records as
unsent, and the revoking commands wait for the exchange.

**Test.** `revocation_exits_before_read_state`, and `a_short_run_that_revokes_a_key_moves_the_state_to_the_new_mailbox`.

**Cost.** A revocation on a new connection is signed four round trips later, and at least 50 ms. Each device uploads its read
state once for each revocation. The marks that only the old mailbox has are still lost if a device revokes itself, or revokes
offline.
