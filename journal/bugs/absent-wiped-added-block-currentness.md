# An absent home, a new disk and a restart blocked currentness

- **Found by:** A model that tested the core.
- **Symptom:** One home was absent, and a second was wiped while the third restarted. Their feeds stayed not current.
- **Cause:** The restarted home could not know that the absent one had not run meanwhile.
- **Fix:** A relay that ran throughout attests that.
- **Test:** `tests/cases/fleet/absent_wiped_added_block_currentness.py`.
- **Cost:** One message, under feature 12.
- **Later:** [The same with a majority down](unwitnessed-restart-blocks-currentness.md).
