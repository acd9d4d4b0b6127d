# undo_skips_unfollowed_feeds

**Found by** a model that tested the bodies of posts.

**Symptom.** A thief deleted a post and unfollowed its feed. `undo` said that there was nothing to undo.

**Cause.** It searched only followed feeds, and could sign changes only there.

**Fix.** It syncs and searches the unfollowed feeds too, and the left ones that a revoked key left. It fails if one of
them cannot be synced.

**Cost.** Listing the changes syncs those feeds for a minute, and waits up to 10 s for them. Offline, `undo` does what
it can and then fails if the person has such a feed.

**Test.** `tests/cases/erasure/undo_skips_unfollowed_feeds.py` and `tests/cases/erasure/undo_reports_remaining_changes.py`.
