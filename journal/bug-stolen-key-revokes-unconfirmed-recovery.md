# stolen_key_revokes_unconfirmed_recovery

**Found by** a model that reviewed or tested the documented limits. It is still open.

**Symptom.** A recovery that reached no relay publishes its key later, and a stolen `manage` key revokes that.

**Cause.** The recovery key could not name the stolen key, so the new `add_key` has no revocation in its past. The stolen key can
revoke it on old parents at any time, and what it added lapses by R3. Only the phrase can add a key that is out of reach.

**Not tried.** The device could upload nothing until it has the identity log and has signed the revocations. That would stop a
thief who runs the unchanged program.

**Test.** `tests/cases/stolen_key_revokes_unconfirmed_recovery.py`, an expected failure.
