# old_relays_save_restore_without_text

**Found by** a model that tested restores with two of three relays at 7edd28b.

**Symptom.** A restore counts as saved about 20 ms after the device connects, before its text is uploaded. If the feed was unfollowed, the
device abandons the upload, and readers keep `missing`. It does not show with one old relay. In one run, the text returned after the relays'
upgrade and a restart of the device.

**Cause.** By its source, a relay of 7edd28b checks only the restore's own entry, and signs for `NamedPosts` while it lacks the message. A new
relay signs the same receipt only once it has the message and its edits. A receipt does not name its relay's release.

**Open.** No fix was tried. A device could ignore such a receipt until its own exchange with the serving home has ended. That would keep the
upload going, but would not show that a second home has the text.

**Test.** `a_saved_restore_has_its_text_with_two_old_relays` is expected to fail. It imitates the old relays by signing their receipts for
`Headers` again for `NamedPosts`, and stops the device once the restore counts as saved.
