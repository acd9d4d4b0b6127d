# failed_compaction_blocks_erasure

**Found by** a model that tested the store with disk faults.

**Symptom.** A device with 2 MB of free space erased nothing once it had left a feed. A post that was then restored stayed `missing`.

**Cause.** Every erasure waited for the compaction of all files with stale records, which needs room for a pack. A pending erasure
refuses new bytes for its entry.

**Fix.** While maintenance backs off after a failure, it zeroes the stale records of those files in place, and carries out the erasures.
The compaction stays forced, and is retried every 2 s.

**Failed attempt.** That alone failed the crash test. A crash left a partial pack, whose removal waited for the catalog of the failing
compaction. Writing that catalog first was not enough, since the pack had filled the disk. Opening now removes a pack that neither
the index nor the catalog names.

**Cost.** Each such file is read once more. No format changes.

**Limit.** It left damaged and duplicate blobs: see full-disk-keeps-damaged-deleted-text.md.

**Test.** The other two tests `an_erasure_without_room_for_a_compaction_*` in `crates/tangle-store/tests/store/space.rs`.
