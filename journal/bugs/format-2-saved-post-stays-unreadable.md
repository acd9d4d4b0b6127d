# A saved post stays under its private epoch

**Found by** a model that tested conversions on real processes.

**Symptom.** A reply to a page was saved, and stayed `awaiting_key` for all others after its author was removed or unfollowed the
feed.

**Cause.** Only the author could link the epoch, and that takes a role and all control posts.

**Fix.** The announcement has an escrow that other members open and link, and the author syncs an unfollowed feed until the link
exists. See [private-epoch-escrow.md](../private-epoch-escrow.md).

**Test.** `tests/cases/conversion/format_2_saved_post_stays_unreadable.py`,
`other_members_link_the_private_epoch_of_a_removed_writer` and
`a_writer_links_its_private_epoch_in_a_feed_that_it_has_unfollowed`.

**Cost.** About 1.5 kB in each private epoch with 16 known members, and at times a second linking epoch. Private epochs of earlier
releases have no escrow.
