# old_relays_save_restore_without_text

**Found by** a model that tested restores with two of three relays at 7edd28b.

**Symptom.** A restore counts as saved about 20 ms after the device connects, before its text is uploaded. If the feed was unfollowed, the
device abandons the upload, and readers keep `missing`. It does not show with one old relay. In one run, the text returned after the relays'
upgrade and a restart of the device.

**Cause.** By its source, a relay of 7edd28b checks only the restore's own entry, and signs for `NamedPosts` while it lacks the message. A new
relay signs the same receipt only once it has the message and its edits. A receipt does not name its relay's release.

**Fix.** A device ignores its gateway's `NamedPosts` receipts for a restore while that feed's channel syncs or transfers bodies. With
two or three real relays of 7edd28b, 8 of 20 restores stayed missing before, and none of 20 after.

**Cost.** Such a restore is saved by a repeated request, up to 1 s after the transfers end. That includes new relays that lack an
earlier body of the feed.

**What stayed open,** as `old_relays_save_restore_with_one_copy`: the end of the upload shows only that the serving home has the text. Ignoring
all such receipts would leave a restore unsaved for good in any feed with a missing body. Marking a new relay's receipt would make older
couriers drop it.

**Now.** Relays from before 90e0eba8 are not supported, and [the status fails](old-relay-counts-without-retained-copy.md) while one is connected. The
wait and its tests are gone. A network that keeps such relays has the first symptom again.
