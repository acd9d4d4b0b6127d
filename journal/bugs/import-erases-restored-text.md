# An import erased a text that the same file restores

**Found by** a model that tested the operator's tools.

**Symptom.** If a deletion and its undoing were thousands of posts apart in an export, the imported post was missing.

**Cause.** An import commits chunk by chunk, so the deletion erased the text before the restore arrived, and nothing supplied it
again.

**Fix.** If a feed lacks bytes after its posts are committed, the import waits for pending erasures and offers the file's bodies
and parts again.

**Test.** The case of this name.

**Cost.** One more pass over such a file.
