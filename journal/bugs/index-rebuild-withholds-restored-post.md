# Rebuilding an index withheld a restored text again

**Found by** a model that tested under load and disk faults.

**Symptom.** After the index files were deleted, a restored post was missing, on relays and on devices.

**Cause.** A release only deleted the entry's marker. The rebuild skipped deletions of blobs, so it found the marker again.

**Fix.** A release is a blob of its own, with the number of erasing changes that it follows. Applying the changes again deletes a
marker that such a blob covers. The rebuild also applies deletions of markers, for stores that have no such blobs.

**Test.** The case of this name in both variants, and `a_rebuild_of_the_index_neither_withholds_nor_releases_a_restored_body`.

**Cost.** Table 7 of the index, with one small blob for each restored entry, rewritten for each answer with parts. A release by
the previous version has none: if compaction has moved its marker or dropped the deletion, a rebuild still withholds the bytes
until a peer supplies them.

**Failed attempts.** On paper: applying the deletions alone. Compaction drops them, and can keep the marker in an older pack.
