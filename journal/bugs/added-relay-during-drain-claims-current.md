# A relay that was added during a drain settled too early

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Feeds were current without posts of the two homes that were down.
- **Cause:** The displaced homes were computed once, with the draining relay.
- **Fix:** `former_pairs.rs` tests every pair that can have been homes together under any subset of the unsettled relays. The first version tested each pair with only one third home, and an existing test showed that completeness depends on which.
- **Test:** `tests/cases/fleet/added_relay_during_drain_claims_current.py`.
- **Cost:** More selections for each tangle while a former home is unreachable.
