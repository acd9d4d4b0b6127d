# An absent home, a new disk and a restart blocked currentness

- **Found by:** A model that tested the core.
- **Symptom:** One home was absent, and a second was wiped while the third restarted. Their feeds stayed not current.
- **Cause:** The restarted home could not know that the absent one had not run meanwhile.
- **Fix:** A relay that ran throughout attests that.
- **Test:** `tests/cases/absent_wiped_added_block_currentness.py`.
- **Cost:** One message, under feature 12.
- **Open:** A witness discards its observations once a majority is down, as with five relays. `a_restarted_home_refills_an_empty_one_after_a_majority_was_down` is the expected failure. Keeping them was not tried.
