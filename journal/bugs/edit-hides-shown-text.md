# edit_hides_shown_text

**Found by** a model that tested the documented limits.

**Symptom.** A shown text turned into `awaiting_key` when an edit arrived before its key.

**Cause.** Only the winning edit was read.

**Failed attempt.** Showing the winner among the readable edits passed the case. But nothing marked that text as outdated, which failed
the simulator's `changes` check in 3 of 1,000 seeds.

**Fix.** The same text, with `pending_edit` as the mark. Events, restores and the history checkers use the newest edit's state, as
before. The simulator skipped such posts, and now checks that they show an earlier text.

**Cost.** A post with an unreadable edit lists its changes, and reads up to 32 more edits. Past those it shows the original text.
A client that ignores the field shows an outdated text in place of a placeholder.

**Test.** `tests/cases/commands/edit_hides_shown_text.py`, and `the_device_that_signed_an_edit_uploads_it_after_anothers_restore` in
`crates/tangle-device/tests/device/restores.rs`. That test and
`removed_member_and_revoked_device_cannot_decrypt_later_posts_or_edits` expected the placeholder, and now the earlier text with its mark.
