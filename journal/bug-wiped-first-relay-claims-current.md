# The first relay fell back to its roster of one

- **Found by:** A model that tested the core.
- **Symptom:** With an empty disk, it called feeds current on its own.
- **Cause:** The newer roster was only in the store.
- **Fix:** The run file has the newest roster version, and the relay calls nothing current under an older one.
- **Test:** `tests/cases/wiped_first_relay_claims_current.py`. The search in `crates/tangle-relay/tests/fleet/search` also found it in the old code.
- **Cost:** A new machine without the run file is still not recognized: for the relay, that is its first start.

The search then showed that the store counted as complete under the roster of one, and stayed so (seed 1400). The relays that
the newer roster adds now count as unfetched.
