# A failed `add-relay` deleted the key of a relay that the roster then listed

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The command said that it lacked a majority, and deleted the configuration. The log committed the proposal later.
- **Cause:** Only a timeout counted as an unknown outcome, and not the loss of the majority or of a connection after the proposal.
- **Fix:** After a proposal, each such error becomes "may still be committed", and the files stay. That holds for every roster change.
- **Test:** `tests/cases/operator/failed_addition_deletes_relay_key.py`.
- **Cost:** None.
