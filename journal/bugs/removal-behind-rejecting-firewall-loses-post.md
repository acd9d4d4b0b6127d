# Removing two relays behind a rejecting firewall lost a saved post

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Two relays stopped in turn, restarted behind a firewall that rejects, and saved a post. Both removals succeeded without `--force`.
- **Cause:** The fleet log takes a refused connection as proof that a relay has not run.
- **Fix:** The first removal is safe, since the second relay has the post. The network directory then records the other unreachable relays, and their removal waits for them or for `--force`.
- **Test:** `tests/cases/operator/removal_behind_rejecting_firewall_loses_post.py`.
- **Cost:** The second of two dead relays needs `--force`.

The fix is partial. A second removal from another copy of the directory lacks the record, and `network status --wait`
still passes while both relays are behind the firewall. The record belongs in the fleet log, which needs a new kind of
entry. Logging both as unobserved would instead make the first removal wait too, which `dead_zone_blocks_removal.py`
forbids. No error code tells a firewall's TCP reset from a stopped relay's.
