# An added relay that never ran hid a former home

- **Found by:** The exhaustive search at depth 3, on five relays.
- **Symptom:** Two homes saved a post while the third was down. All stopped, one returned empty, and an added relay displaced the other saver without starting. The third home then started, and was current without the post.
- **Cause:** A relay without a claim counted as settled unless a home had lost posts. The empty home did not count as such once all reachable relays had vouched for it, although it lacked the feeds that it shared with both absent ones.
- **Fix:** Any gap in the complete coverage of a home that may have lost a store makes such a relay unsettled.
- **Test:** `a_home_that_missed_a_post_and_an_addition_hides_no_post`.
