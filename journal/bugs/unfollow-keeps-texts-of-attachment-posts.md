# unfollow_keeps_texts_of_attachment_posts

**Found by** a model that tested the storage functions.

**Symptom.** Unfollowing left the texts and file names of all posts with files on the disk.

**Cause.** An eviction erased only the on-demand parts of such a post.

**Fix.** An unfollow erases all of its parts, and a follow requests the common one again. A budget still keeps it, so
that the files stay listed.

**Cost.** None beyond that of fetching the texts again.

**Test.** `tests/cases/storage/unfollow_keeps_texts_of_attachment_posts.py`, and
`an_unfollow_frees_short_texts_edits_and_the_texts_of_files_and_a_follow_fetches_them`.
