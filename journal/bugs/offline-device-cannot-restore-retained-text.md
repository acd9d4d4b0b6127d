# offline_device_cannot_restore_retained_text

**Found by** a model that tested the previous fixes.

**Symptom.** A thief's deletion of a post with a file became final if the author's other device was off for the homes' whole
period.

**Cause.** That device retained the text, and an undo needed the files too.

**Fix.** Once the homes have answered, an undo restores the text without the files, and reports that. The file stays lost unless
another device has it.

**Test.** The case of this name.
