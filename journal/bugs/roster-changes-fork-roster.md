# Two roster changes got the same version

- **Found by:** A model that tested roster changes.
- **Symptom:** Two copies of the network directory each signed version 2, and the relays kept both.
- **Cause:** The reservation needed a majority of only the reachable relays.
- **Fix:** It needs a majority of the roster.
- **Test:** `tests/cases/fleet/roster_changes_fork_roster.py`.
- **Cost:** Without a majority, a change needs `--without-majority`. That flag, or forced removals from both halves of an even split, can still fork the roster, and relays do not detect a fork.
