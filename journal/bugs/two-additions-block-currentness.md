# two_additions_block_currentness

**Found by** a model that tested the fixes of roster changes. It is open.

**Symptom.** One relay was dead, and two were added within 2 s. The feeds with these three as homes were saved and delivered, but not current.

**Cause.** By `has_all_savers`, an added relay is complete after fetching complete stores from all relays but one. The dead relay is that one,
so each added relay waits for the other.

**Rejected by reading, not built.** Accepting an added relay that has lost nothing in place of a complete one. A former home may hand a
tangle off to that relay after it has sent its inventory, and drop it before sending its own. No inventory would then name the tangle, and
the result would be a wrong `is_current`. Nobody has shown that this order is impossible.

**Workaround.** `remove-relay --force` of the dead relay. Without the option the command waits, since none of the three has a reachable, complete store.

**Test.** `tests/cases/fleet/two_additions_block_currentness.py` is expected to fail.
