# crash_after_full_disk_deletion_repeats_events

**Symptom.** A device deletes a feed on a full disk, and is killed right afterwards. After a follow, a client gets the feed's `post`
events a second time.

**Cause.** The drop is committed alone, ahead of the commit that failed, because only the drop makes room. The records of the announced
messages, 16 bytes each, are values of that later commit.

**Fix.** A drop already freed only signatures and bodies at once, and left the heads with the IDs and arrival numbers to a compaction. An early drop
now has a small marker, which the later commit deletes, and no compaction runs while one is durable. A start that finds a marker scans the log
for those heads, and writes the records. It does not use the index, whose manifest a full disk may have cost.

**Rejected.** The reserve of 8 KiB could carry the records of only 500 messages. A reserve that grows with the feeds would cost every device 16 bytes
a post. The feed's heads alone cannot tell what a client had whose cursor is in the middle of the feed.

**Cost.** The heads' space is free only after the failed commit has succeeded. That start reads the whole log once.

**Test.** `crash_after_full_disk_deletion_repeats_no_event`. The simulator no longer waits for that commit after such a deletion.
