# lost_envelope_is_not_refetched

**Found by** a model that tested the store's faults.

**Symptom.** One zeroed sector left a members-only feed `awaiting_key` on its owner's only device, although all relays had the
envelope. The feed was current, and `sync` and `doctor --repair` exited 0.

**Cause and fix.** Those of [lost_part_is_not_refetched](lost-part-is-not-refetched.md): an envelope is a part, and nothing
demanded a part whose index row was gone.

**Test.** `tests/cases/damage/lost_envelope_is_not_refetched.py`.
