# The cases reused a stopped relay's port

**Found by** a model that ran `added_relay_during_drain_claims_current`.

**Symptom.** Rarely, `add-relay` in a case failed because the roster had that address already.

**Cause.** The scripts took addresses from `bind` with port 0, which can return the port of a killed relay. A daemon could get it too.

**Fix.** `allocate_address` in the harness returns each port once, from below the kernel's ephemeral range. No assertion changed.
