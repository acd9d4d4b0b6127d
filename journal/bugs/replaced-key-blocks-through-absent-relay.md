# A replaced key blocked a person through a relay that had missed the replacement

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Relays that knew of the replacement copied and enforced the block.
- **Cause:** Decisions must outlast key changes, so every earlier key's signature stayed valid.
- **Fix:** The key change signs the listed entries again, and raises the floor to its generation. See [key recovery](../key-recovery.md).
- **Test:** `tests/cases/operator/replaced_key_blocks_through_absent_relay.py` and `a_floor_drops_earlier_decisions_on_all_relays_and_refuses_those_of_an_absent_one`.
- **Cost:** `create-key` signs all listed entries. The floor waits while unreachable relays may have run by themselves, and relays of 5e1c89f8 ignore it.
