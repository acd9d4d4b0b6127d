# partitioned_peer_serves_revoked_key

**Found by** a model that reviewed or tested the documented limits. It is still open.

**Symptom.** A member who is cut off serves a key whose revocation it lacks.

**Why no fix exists.** The member receives the same bytes whether or not the key was revoked beyond the partition. Refusing in both
histories ends direct sync without relays, which the product promises for weeks offline. A lease would only bound the exposure by
that same time.

**Test.** `tests/cases/partitioned_peer_serves_revoked_key.py`, an expected failure.
