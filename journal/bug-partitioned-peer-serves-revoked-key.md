# partitioned_peer_serves_revoked_key

**Found by** a model that reviewed or tested the documented limits. It is still open.

**Symptom.** A member who is cut off serves a key whose revocation it lacks.

**Why no fix exists.** The member receives the same bytes whether or not the key was revoked beyond the partition. Refusing in both
histories ends direct sync without relays, which the product promises for weeks offline. A lease would only bound the exposure by
that same time.

**What narrows it.** A home can be cut off too, and a confirmation counts only the reachable ones. The report of a revocation now names
the others, so that the owner knows where the key still works; the device computes the homes from its roster for that
(`a_confirmed_revocation_names_the_home_that_lacks_it`). That shortens no exposure. A running home without a majority could withhold
new members-only posts, as a starting relay does. That would stop the delivery on the smaller side of every partition, and was not tried.

**Test.** `tests/cases/partitioned_peer_serves_revoked_key.py`, an expected failure.

**Independent check.** By a model that had not written the argument. The argument is sound for a member who is cut off, and promise 5
needs that member to sync directly. It does not cover the rest of the bug: a home that is cut off, and a provisional relay. Relays need
not work for weeks offline, so a home without a majority could withhold new members-only posts, as a starting relay does. That costs
availability and was not tried. Approved for members only.
