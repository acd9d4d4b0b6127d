# `/readyz` passed on a relay that reached no other

**Found by** a model that tested the operator's tools, and reproduced by another.

**Symptom.** A relay with an empty disk answered 200 while all others refused its connections.

**Cause.** Only timeouts counted as being cut off, and a relay with nobody to fetch from had caught up.

**Fix.** A relay without any peer connection is not ready, unless it is alone in its roster or provisional.

**Tests.** The case `readyz_passes_on_empty_isolated_relay`, and `a_relay_is_not_ready_while_all_other_relays_refuse_connections`.

**Cost.** The last running relay answers 503, though it still serves the posts that it has.
