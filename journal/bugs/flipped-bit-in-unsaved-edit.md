# A flipped bit in an unsaved edit blanked a saved post

**Found by** a model that injected disk faults into real devices.

**Symptom.** The edit's header reached the relays without its text, so every member showed the post as `missing`, and the author's
`unsaved_count` stayed at 1.

**Cause.** Only records of posts were corrected. A part that failed its checksum was deleted by the next read, compaction or
rebuild of the index, even if it was the only copy.

**Fix.** A read corrects one byte from the checksum, and verifies the slice against the post's Merkle root. Maintenance then
overwrites that byte. A compaction cannot verify a correction, so it copies a damaged blob with its former checksum, and a
rebuild keeps a correctable one.

**Tests.** `a_read_a_scrub_or_a_log_check_corrects_one_byte_on_the_disk`, `a_rebuilt_index_and_a_compaction_keep_correctable_blobs`
and the case `flipped_bit_in_unsaved_edit`.

**Cost.** None for intact parts. An unsaved edit with wider damage is still lost, and its header still hides the earlier text.
