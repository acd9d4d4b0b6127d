# An edit that raced a deletion was lost

**Found by** a model that tested texts, keys and permissions.

**Symptom.** The edit was reported as saved. After the restore the post was missing everywhere, and the only copy of the edit
expired.

**Cause.** A home retained only the edits that preceded the erasing change in its log, and signed for the others too. The editing
device withheld its copy, since it had not signed the restore.

**Fix.** Homes retain every edit until their period ends. One that has only the header of a concurrent edit lists it as missing,
and the device that signed it sends the text despite the ban. After a restore, the author's devices release what they signed,
unless they know that the restore's signer is revoked.

**Test.** The case of this name in both variants, and the three tests of late edits in `tangle-device/tests/device/restores.rs`.

**Cost.** While a home lacks such an edit, its receipts for that feed cover only the posts that they name. A device of the
previous release does not send the text under a ban. If it sent only the header, its edit stays unsaved until it is upgraded or
the period ends.
