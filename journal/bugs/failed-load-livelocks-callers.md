# failed_load_livelocks_callers

**Found by** a model that reviewed the checks, and again by simulator seed 9501274.

**Symptom.** While a device's reads failed and it had several LAN neighbours, it logged "cannot read a peer's access"
every 0.1 ms without end.

**Cause.** The store gave the error of a failed load to one caller. The next caller started the load again, and its
failure woke both. Three callers had their own workarounds.

**Fix.** All callers get the error for 100 ms from its first report (`store/load_errors.rs`).

**Test.** `a_failed_load_fails_all_of_its_callers` in `crates/tangle-store/tests/store/loading.rs`.

**Cost.** One failed read fails all uncached reads of its tangle for 100 ms.

**Rejected.** Keeping the error for a number of turns: an idle node has no turns, so a retry after seconds would still get it.
