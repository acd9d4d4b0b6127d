# full_disk_keeps_damaged_deleted_text

**Found by** the author of the fix for `failed_compaction_blocks_erasure`, as its limit.

**Symptom.** The intact bytes of a damaged text stayed on a full disk after the post's deletion.

**Cause.** A damaged blob loses its row in the index, so only a compaction removed it. The pass that replaces a failed compaction zeroed
only the blobs of dropped tangles.

**Fix.** That pass also zeroes each body and part to which the index does not refer, which a compaction would not copy either.

**Cost.** One index lookup for each body and part of such a file.

**Test.** `an_erasure_without_room_for_a_compaction_zeroes_a_damaged_copy`.
