# A post that was once removed was saved without its file

**Found by** a model that tested texts, keys and permissions.

**Symptom.** After a removal and its undoing, a post with 90 MB of files was saved as soon as its author connected. Losing that
device lost the file.

**Cause.** A home signed for any post that ever had an erasing change, whatever it lacked, so that a post whose bytes were gone
would not stay unsaved for ever.

**Fix.** A home that lacks such bytes signs a third kind of receipt, for headers only. A device counts it only if it lacks the
bytes too and has finished its exchange with the home. An ordinary receipt for a restore now covers the message and its edits. A
device that releases bytes keeps the restore in its outbox, whoever signed it, so a post that was saved as a header is unsaved
again.

**Test.** The case of this name, and `a_post_that_was_saved_as_a_header_is_unsaved_again_until_two_homes_have_its_file`.

**Cost.** The domain string `tangle/receipt/v3`, and one value for each unsaved restore. A device of the previous release ignores
such receipts, so its restore of a post whose bytes are gone stays unsaved until it is upgraded or deletes the post again.

**Failed attempts.** On paper: asking again for the message's own receipts. A home that lacks the restore still signs for the
banned header.
The first version read the whole list of unsaved restores for each new one. An undo of 5,000 deletions then took 18 s, and under
load it ended before all texts were back.
