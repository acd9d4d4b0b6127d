# Withdrawn decisions filled the table for good

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After a thief's 50,000 blocks were withdrawn, nobody could be vouched for or blocked.
- **Cause:** A withdrawal is a record, which must outrank the stale copy of an absent relay. Nothing removed it.
- **Fix:** A command that finds the table full signs the listed entries again, and raises the floor. See [key recovery](../key-recovery.md).
- **Test:** `tests/cases/operator/withdrawn_decisions_fill_table.py`.
- **Cost:** That command signs and sends all listed entries once.
