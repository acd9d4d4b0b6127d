# The status passed before a new disk had the operator's decisions

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Replacing three disks in turn, with `network status --wait` after each, lost 7,724 to 31,292 of 48,000 blocks.
- **Cause:** The check counted tangles and mailboxes, and ignored the two policy tables. So did a drain.
- **Fix:** Each relay reports the relays whose tables it has not merged durably, and the [stop rule](../stop-rule.md) waits for them.
- **Test:** `tests/cases/operator/disk_replacement_loses_decisions.py` and `stop_blockers.rs` of the relay's fleet tests.
- **Cost:** One more message in a status, and two digests on each new connection even if the tables are empty.
