# An absent home saved a post behind a cut

- **Found by:** A model that traced a sequence of the search.
- **Symptom:** One home was absent, and a second was cut off. The first ran behind the cut, saved a post with the second, and stopped. The second returned empty, and the third home was current without the post.
- **Cause:** The third home doubted a pair only if it had lost both at about the same time, or the earlier one was silent.
- **Fix:** A relay that falls silent is doubted together with each absent one.
- **Test:** `an_absent_home_that_runs_only_behind_a_partition_hides_no_post`.
- **Cost:** If a home's machine goes silent while another home is absent, and returns with an empty disk, their feeds wait until the absent one returns, is suspended or is removed.

## Two further orders

- **Symptom:** The cut heals before it times out, so the absent home starts, saves and stops within 2 s. Or one home is silent for long, and the second stops, runs again behind that partition, and returns empty.
- **Cause:** The third home got the same messages as after a plain replacement of a disk. We had concluded that nobody could tell the runs apart, and had overlooked the run file, which outlasts the disk.
- **Fix:** A relay reports its run, its count of connections to absent relays, and the run file's values for its lost store. The others doubt that store if the values differ from those that they last heard, or if there is no file.
- **Tests:** `a_return_during_a_cut_that_does_not_time_out_hides_no_post`, `an_unseen_run_before_a_new_disk_or_machine_hides_no_post`, and the case `short_packet_loss_claims_current --unseen-return`.
- **Failed attempt:** Comparing the file's count of committed posts. It is up to 250 ms old, so it misses a quick kill, and on a busy relay it is often ahead of the last report without any cut.
- **Cost:** One message for each connection, under feature 17. At the end of an absence, one message to each relay and a write of the run file. A new machine without that file now stalls the feeds that it shares with an absent relay.

A relay of an earlier release sends no report, and is vouched for as before. `an_absent_home_that_runs_only_during_a_short_cut_hides_no_post`
depends on which packets a kill loses, and now passes also without the fix.
