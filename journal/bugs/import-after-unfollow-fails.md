# import_after_unfollow_fails

**Found by** a model that tested imports.

**Symptom.** An import just after an unfollow failed with "has posts that await verification or commit".

**Cause.** The store refuses bytes while it erases their earlier copy. The import waited for that once, before its last pass, and only if
a text was missing. The unfollow's eviction also met the first pass, and files.

**Fix.** The first pass leaves such bytes to the last one, which waits for the erasure wherever it meets one.

**Cost.** None measured.

**Test.** `tests/cases/storage/import_after_unfollow_fails.py`.
