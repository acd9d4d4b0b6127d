# A follow marks later posts of a public feed as read

**Found by** two models that tested real processes, as `late_post_marks_public_feed_read` and
`format_2_marks_posts_since_follow_read`.

**Symptom.** Posts and mentions from after an offline follow were read after the first download.

**Cause.** The device marked the log up to the last entry with an earlier timestamp. A late post, or the download order of
format 2, puts newer posts before that.

**Fix.** It marks the earlier posts and their pasts, wherever they are in the log.

**Test.** Both cases, `a_late_post_from_before_a_follow_marks_no_later_post` and
`the_history_is_the_older_messages_in_any_arrival_order`.

**Cost.** In format 2, the first download reads every entry's timestamp once. Not timed.
