# A relay that returned from a drain counted as complete

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After `remove-relay --cancel`, feeds were current without posts saved during the drain.
- **Cause:** The relay kept its claim of a complete store, although it had dropped its copies.
- **Fix:** It stores that it drains, and returns as an added relay. `--cancel` requires its answer, so that it cannot miss both rosters.
- **Test:** `tests/cases/fleet/cancelled_drain_claims_current.py`.
- **Cost:** One stored value. The drain of an unreachable relay cannot be cancelled.

The search then showed that an empty relay could vouch for the returned one (seed 1288). A relay with a lost store now counts as unfetched.
