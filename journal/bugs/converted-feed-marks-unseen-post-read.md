# A mark in a converted feed covers a post that arrived later

**Found by** a model that tested real processes.

**Symptom.** Marking a page as read through its `last_arrived_id` also marked a late post of the predecessor.

**Cause.** Any post of the successor stood for the whole predecessor.

**Fix.** The mark, the list of unread posts and `last_arrived_id` all follow the arrival sequence numbers, across both tangles.

**Test.** `converted_feed_marks_unseen_post_read`, and `the_marker_of_a_converted_feed_follows_the_arrivals_in_both_tangles`.

**Cost.** The store maps only numbers to entries, so such a mark reads the device's arrivals back to the marked post.
