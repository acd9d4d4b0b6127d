# join_admits_revoked_key

**Found by** a model that tested the clients.

**Symptom.** A laptop asked to join, and was revoked at the relays before an admin answered. The admin granted the role
on the request's stale identity log, so the laptop read later posts in a direct sync, and its own posts had no label.

**Cause.** The admin fetched the identity log only if the request said that its copy was incomplete.

**Fix.** Every request that could lead to a grant waits for a lookup of its identity log. The standby delay is not paid
again after the lookup.

**Cost.** A join takes one more round trip, and the admin verifies each request twice. If the homes of the log do not
answer for 5 s, the admin still decides on what it has.

**Test.** `tests/cases/joins/join_admits_revoked_key.py`.
