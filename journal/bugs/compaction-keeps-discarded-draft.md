# compaction_keeps_discarded_draft

**Symptom.** After `doctor --repair --discard`, the draft's text was still in a pack. The same race applied to the deletion of any post
that had been held.

**Cause.** An erasure forces the compaction of each file with stale posts. A compaction that was already running had copied the held
record into its pack, which did not exist yet and so was not forced.

**Fix.** A pack that receives a record which has become stale meanwhile is compacted again.

**Test.** `a_post_that_is_discarded_during_a_compaction_leaves_the_disk` in `crates/tangle-store/tests/store/copies.rs`.
