# recovery_succeeds_on_refusing_relays

**Found by** a model that tested post format 2.

**Symptom.** On relays without format 2, a recovery with such a key exited 0 and listed the stolen key as revoked, which
kept working.

**Cause.** The command treated unsaved posts as it does in an outage.

**Fix.** It fails if the identity log has unsaved posts although a relay refuses the device, or the device is connected
and current.

**Test.** `tests/cases/keys/recovery_succeeds_on_refusing_relays.py`.

**Cost.** A recovery also fails if current relays take longer than its timeout to save the identity log. A sync then
completes it.
