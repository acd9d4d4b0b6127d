# Two additions, two drains and a new disk hid a post

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A random search on real processes had one false `is_current` that was not reduced.
- **Cause:** Probably that of [the replaced disk](replaced-disk-counts-as-newcomer.md). This was not confirmed on the old code.
- **Fix:** `former_pairs.rs` tests every pair that can have been homes together under any subset of the unsettled relays.
- **Test:** `two_additions_two_drains_and_a_new_disk_hide_no_post` replays the reported steps.
- **Cost:** None of its own.
