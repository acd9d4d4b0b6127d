# unsaved_edit_blocks_restore

**Found by** a model that tested erasure and restores.

**Symptom.** A saved post was edited and deleted offline. After `delete --undo` it stayed `missing`, and its file could not be downloaded.

**Cause.** The deletion erased the edit's only copy. That edit still won, and only the winner was read.

**Fix.** That of [edit_hides_shown_text](edit-hides-shown-text.md): the post has its saved text and files, and `pending_edit`.
Keeping or uploading the edit was rejected, because the deleting device promises to erase the text at once.

**Cost.** The unsaved edit's text stays lost.

**Test.** `tests/cases/erasure/unsaved_edit_blocks_restore.py`.
