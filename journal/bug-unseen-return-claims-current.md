# An absent home saved a post behind a cut (partly open)

- **Found by:** A model that traced a sequence of the search.
- **Symptom:** One home was absent, and a second was cut off. The first ran behind the cut, saved a post with the second, and stopped. The second returned empty, and the third home was current without the post.
- **Cause:** The third home doubted a pair only if it had lost both at about the same time, or the earlier one was silent.
- **Fix:** A relay that falls silent is doubted together with each absent one.
- **Test:** `an_absent_home_that_runs_only_behind_a_partition_hides_no_post`.
- **Cost:** If a home's machine goes silent while another home is absent, and returns with an empty disk, their feeds wait until the absent one returns, is suspended or is removed. With three relays, a suspension does not end it ([suspended_home_and_new_disk_block_currentness](bug-suspended-home-and-new-disk-block-currentness.md)).

## Open

The cut may heal before it times out, so that the absent home starts, saves and stops within 2 s. The third home then sees only
a reset of the second one's connection, as it does when a relay with unread input is killed. Doubting each absent relay after a reset
would close this, and would bring back `absent_wiped_added_block_currentness` whenever the wiped relay was killed while busy.

In the other order, one home is silent for long, and the second stops, runs again behind that partition, and returns empty. The third
gets the same messages as in `hung_home_and_new_disk_block_currentness --control`, which must become current.

`an_absent_home_that_runs_only_during_a_short_cut_hides_no_post` is the expected failure.
