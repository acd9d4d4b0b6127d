# The removal of a drained home hid a post that it had missed

- **Found by:** The exhaustive search at depth 3, on five relays.
- **Symptom:** Two homes saved a post and stopped. The third home returned, and was drained and removed. One saver returned empty, and was current without the post.
- **Cause:** The relays forgot a drained relay once they had fetched its complete store. Its successor then vouched for the empty saver, although the drained relay could not have.
- **Fix:** They forget it only if it also claimed to be current for all of its tangles. Otherwise it stays a former home.
- **Test:** `the_removal_of_a_drained_home_that_missed_a_post_hides_no_post`.
- **Cost:** After such a removal, the tangles that it shared with an absent relay wait until that one returns or is removed.
