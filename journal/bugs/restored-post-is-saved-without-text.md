# restored_post_is_saved_without_text

**Found by** a model that checked a recorded history against the promises.

**Symptom.** A post that was deleted before its upload, and then restored, was `missing` with `is_saved: true`.

**Cause.** Receipts for its headers end the restore's upload. The view cleared `is_saved` only for lost files, which it knows only with the text.

**Fix.** It also clears it for a missing text whose retained copy the device still requests. `unsaved_count` omits the post, as before.

**Test.** `tests/cases/erasure/restored_post_is_saved_without_text.py`.
