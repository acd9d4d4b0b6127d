# other_device_saves_restore_without_text

**Found by** a model that tested the fixes of restores and commands.

**Symptom.** If another device restores a post of which no text is left, the author's device shows it as `missing` with `is_saved: true`.

**Cause.** [The first fix](restored-post-is-saved-without-text.md) relies on the demand for the retained copy, which only the restoring device has.

**Open.** On other devices, the view cannot yet tell such a text from a restored one that is evicted or has not arrived. No fix was attempted.

**Test.** `tests/cases/erasure/other_device_saves_restore_without_text.py`, an expected failure.
