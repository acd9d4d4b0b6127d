# compaction_delays_erasure_on_full_disk

**Found by** a model that tested full disks. Deleted texts stayed for at least 64 s on a device with no free block.

**Cause.** An erasure waits until no file has a second copy of its text. A compaction's sources are deleted only after the index is flushed,
and the files of an interrupted one only after a new catalog is written. Both need room.

**Fix.** If maintenance fails for lack of space while an erasure waits, those files are deleted at once. For a compaction's sources, the
index's manifest goes first, so that a crash rebuilds the index from the catalog that the compaction wrote.

**Not built.** A reserve for the flush. Its size depends on the unflushed rows and the catalog, and another writer can take it.

**Test.** `an_erasure_ends_if_the_disk_fills_at_any_step_of_a_compaction` in `crates/tangle-store/tests/store/space.rs`.
