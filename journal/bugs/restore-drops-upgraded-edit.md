# A restore dropped an edit of version 0.1

**Found by** a model that tested the operator's tools.

**Symptom.** A new device restored a post and published its text from before the edit.

**Cause.** Such an edit names its target only in its body. With only its header, the device did not count it among the post's
entries.

**Fix.** A restoring device also asks for the retained bodies of the author's `merge` posts that it lacks, and applies the changes
again when one arrives. A device that erased such an edit itself finds its target in the marker.

**Test.** The case of this name, and `a_device_without_its_rows_restores_an_edit_of_version_0_1`.

**Cost.** Applying a restore lists the feed's missing and withheld entries. The device may fetch edits of the author's other
deleted posts, which the author may read, and which their bans then cover again.
