# removed_members_edit_stays_unsaved

**Found by** the simulator, seed 13007857 at 5972cb8.

**Symptom.** A removed member's offline edit stayed unsaved, although three homes signed for its header. After 5 s the device left its
gateway for making no progress.

**Cause.** The post's removal is in the past of the member's removal, and its restore is not. So the device bans the edit, and sends its text
only on a request with `includes_retained`. The homes have lifted the ban, and ask without that flag. The device still has the text, so it
ignores receipts for `Headers`.

**Attempts.**

1. The device also sent the text after `RequiredErasures`. That changed nothing. In the seed, no such frame precedes the home's request.
2. It sent the text on any request of a relay. The edit was saved, but a stolen device's restore then published a deleted text that the thief
   never had. The device cannot read the restore, so it cannot check the signer. That is the worse bug.

Accepting the receipts for `Headers` was not tried. It would call an edit saved whose text no relay has, as in
[an earlier bug](restore-loses-concurrent-edit.md).

**Fix.** The home checks the signer, since it can read the restore. It asks for the edit as a retained copy unless that signer is revoked.

**Tests.** `a_removed_members_late_edit_is_saved_after_a_restore_that_it_cannot_read`.
`a_revoked_keys_restore_releases_no_late_edit_of_a_removed_member` is what the second attempt broke.
