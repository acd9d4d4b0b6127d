# The first relay fell back to its roster of one

- **Found by:** A model that tested the core.
- **Symptom:** With an empty disk, it called feeds current on its own.
- **Cause:** The newer roster was only in the store.
- **Fix:** The run file has the newest roster version, and the relay calls nothing current under an older one.
- **Test:** `tests/cases/fleet/wiped_first_relay_claims_current.py`. The search in `crates/tangle-relay/tests/fleet/search` also found it in the old code.
- **Cost:** A new machine without the run file is still not recognized: for the relay, that is its first start.

The search then showed that the store counted as complete under the roster of one, and stayed so (seed 1400). The relays that
the newer roster adds now count as unfetched.

## The run file lagged

- **Found by:** One loaded CI run of the same case, which was current without the post for 15 s.
- **Cause:** A thread polled the roster version every 250 ms, between syncs of the file. The whole setup of the case takes about a second, so one slow sync left version 1 in the file when the relay was killed.
- **Fix:** The relay writes the version before it adopts the roster, and no sync holds the file's lock.
- **Test:** `the_run_file_has_a_roster_version_before_the_relay_uses_that_roster`, and the case with `--slow-run-file`, which had the symptom of the CI run in 4 of 4 runs. That run's files are gone, so its cause is inferred.
- **Wrong guess:** The posts that a starting relay withholds. A relay with a roster of one withholds nothing, and a channel with a withheld post announces no `is_current`.
- **Cost:** A roster change blocks the relay's thread for one sync, and at most 1 s. If the sync takes longer, and the machine then loses power and its data disk, the version is lost.
