# unfollower_keeps_deleted_text

**Found by** a model that tested texts, keys and permissions.

**Symptom.** A member who had unfollowed a feed kept a short text after its deletion, and its API returned it.

**Cause.** An unfollowed feed gets no deletions, and its eviction spared short texts and edits.

**Fix.** An unfollow evicts every text that another device signed, and a follow requests all of them again.

**Cost.** A feed that is followed again offline now lacks its short texts too. The device's own posts stay even if
another device deletes them, as do edits of release 0.1 and the short texts of feeds that an earlier release unfollowed.
Posts that arrived after the unfollow stayed until a restart, until `unfollowed_admin_keeps_deleted_text` was fixed.

**Test.** `tests/cases/erasure/unfollower_keeps_deleted_text.py`, and
`an_unfollow_frees_short_texts_edits_and_the_texts_of_files_and_a_follow_fetches_them`.
