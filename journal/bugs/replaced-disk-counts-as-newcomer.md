# An added relay with a new disk counted as never having saved a post

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After a second `add-relay`, feeds were current without a post whose other saver was down.
- **Cause:** All relays that had yet to catch up were left out of the former homes at once.
- **Fix:** `former_pairs.rs` tests every pair that can have been homes together under any subset of the unsettled relays. Only an added relay that has never lost its disk counts as intact.
- **Test:** `tests/cases/fleet/replaced_disk_counts_as_newcomer.py`.
- **Cost:** Such feeds wait for the other saver.

The search then showed that an unreachable relay cannot count as settled while another home has lost posts (seed 2036).
