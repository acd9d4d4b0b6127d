# starting_relay_serves_removed_member

**Found by** a model that tested the fixes.

**Symptom.** A restarted relay sent a withheld post to a removed member while it was still fetching the removal.

**Cause.** The wait ended by two states that the relay had reached alone: "caught up", and a readiness that times out after 2 s.

**Fix.** A feed stays withheld until the inventories have arrived, and the posts that they name are stored.

**Cost.** A feed that is not current waits up to 3 s for unconnected relays, and 10 s for the inventory of a connected one.

**Test.** `tests/cases/keys/starting_relay_serves_removed_member.py`.
