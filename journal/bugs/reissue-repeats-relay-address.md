# reissue_repeats_relay_address

**Found by** a model that tested `network reissue-roster`.

**Symptom.** Both sides of a fork add a relay at one address, so the reissued roster lists it twice. `remove-relay ADDRESS` then removed the
relay in service, and left the draining one.

**Cause.** `find_relay` took the first match.

**Fix.** It refuses a name that matches several relays.

**Test.** The case of this name.

**Cost of the reissue**, from the same test. Draining relays count towards majorities. With five of nine relays unreachable, a reissue took the
current feeds from 19 of 40 to none, until those relays returned or were removed.
