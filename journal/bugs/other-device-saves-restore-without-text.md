# other_device_saves_restore_without_text

**Found by** a model that tested the fixes of restores and commands.

**Symptom.** If another device restores a post of which no text is left, the author's device shows it as `missing` with `is_saved: true`.

**Cause.** [The first fix](restored-post-is-saved-without-text.md) relies on the demand for the retained copy, which only the restoring device has.

**Fix.** A restore [fetches before it signs](../restore-fetches-first.md), so this release signs none without a text. After one by 90e0eba8, a post counts as
unsaved on each device that still withholds it.

**Test.** `tests/cases/erasure/other_device_saves_restore_without_text.py`.
