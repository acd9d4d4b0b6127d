# earlier_releases_restore_saves_partial_file

**Symptom.** A post is removed while its file uploads, and is then saved as a header. An admin's device of 90e0eba8 undoes the removal without
fetching first. The author's device called the post saved while it still uploaded the file.

**Cause.** [Restores that fetch first](../restore-fetches-first.md) left only the signer to track a restore, and that signer lacks the file.

**Fix.** When another device's restore ends the ban of a message that this device signed, the store records the restore in the same commit. The
outbox then awaits its receipts, which cover the message's bytes. The value is the one that 90e0eba8 wrote, so an upgrade continues its uploads.

**Cost.** The author cannot tell which release signed a restore, so each one costs it a receipt request, and its post is unsaved for a round trip.

**Test.** `a_post_that_was_saved_as_a_header_is_unsaved_again_until_two_homes_have_its_file`.
