# Relays that missed a roster formed a quorum

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Two relays that were down during `add-relay` called feeds current without posts that the new homes had saved.
- **Cause:** One answering relay sufficed for a roster change, and a relay trusted whichever roster it had.
- **Fix:** A change needs a majority, and a relay needs half of the roster to confirm its own. Refusing the change alone does not suffice with five relays, of which two are a quorum of homes.
- **Test:** `tests/cases/fleet/missed_roster_claims_current.py`. The search in `crates/tangle-relay/tests/fleet/search` also found it in the old code.
- **Cost:** The smaller side of a partition is not current. It cannot tell whether the other side has changed the roster.
