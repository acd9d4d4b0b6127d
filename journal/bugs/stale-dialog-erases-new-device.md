# stale_dialog_erases_new_device

**Found by** a model that tested the page.

**Symptom.** A confirmation of "Erase and start over" stayed open in one tab while another tab erased, paired and
posted. Confirming it deleted the new key and the post's only copy.

**Cause.** The dialog was built from one status, and erased whichever device existed at the click.

**Fix.** The dialog follows the status, and closes when the key changes. The click reads the status again, and erases
only the same key, while it is unusable, with no more unsaved posts than the dialog has shown.

**Test.** `tests/cases/page/stale_dialog_erases_new_device.py`.

**Cost.** None.
