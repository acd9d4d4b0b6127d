# A restored post was saved although its file was lost

**Found by** a model that tested the public interfaces.

**Symptom.** A post was deleted during its upload and then restored. It was saved and listed a file of which no copy was complete.

**Cause.** The [receipts](saved-before-attachment-upload.md) said nothing about its bytes, and the device never noticed that
it lacked them.

**Fix.** The restoring device demands every part. The post has `is_saved: false` while one has not come back. It leaves the outbox
once nothing is left to exchange, so that `tangle sync` still ends.

**Test.** The case of this name, and `a_restored_post_whose_file_is_lost_is_not_saved_and_leaves_the_outbox`.

**Cost.** Such a post keeps its text, lists the lost file and is never shown as saved. Rendering an own post with files reads its
markers once more.
