# A key change undid a concurrent roster change

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A `remove-key` succeeded during `create-key backup`, and the key kept its access. With `add-relay`, the roster forked.
- **Cause:** The second step of a key change renumbers the roster without the fleet log, and so replaced a successor that the log had committed meanwhile.
- **Fix:** No command builds on a roster that needs renumbering. It first signs the same renumbered roster itself.
- **Test:** `tests/cases/operator/key_change_undoes_concurrent_change.py` and `key_change_forks_roster.py`.
- **Cost:** None. If two different keys renumber at once, their signatures differ, and `network status` merges that fork.
