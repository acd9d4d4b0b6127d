# crash_after_full_disk_deletion_repeats_events (open)

**Symptom.** A device deletes a feed on a full disk, and is killed right afterwards. After a follow, a client gets the feed's `post`
events a second time.

**Cause.** The drop is committed alone, ahead of the commit that failed, because only the drop makes room. The records of the announced
messages, 16 bytes each, are values of that later commit.

**Options.** The reserve of 8 KiB could carry the records of 500 messages, which only narrows the window. A full fix must free the
bodies and signatures of the dropped feed first, write the records, and free the IDs last. Neither was built.

**Test.** The expected failure of this name in `crates/tangle-device/tests/device/damage.rs`.
