# The index kept the text of an erased post

**Found by** the simulator, with seed 9613477 at 6eefbd6.

**Cause.** Damage had destroyed the post's parent, so the post waited as an incomplete one. Those are stored with their bodies in a value.
Deleting the value left copies in old index runs, in the catalog and in the segment, and an erasure knew of none of them. Devices had the bug too.

**Fix.** A segment with such a value counts as having stale posts, so an erasure compacts it. When an incomplete post leaves the value,
a stored marker has the index flushed and merged into one run, and the catalog written again. An index run whose removal fails now
delays the erasure, as a segment does.

**Rejected.** Letting the flush absorb all runs: it is one step, and on a nearly full disk it would never succeed.

**Test.** `an_erasure_removes_the_copies_from_when_its_post_was_incomplete`, which kills the process after each job.

**Cost.** One merge of the whole index after such a repair, in the background. It needs room for a second copy of the index.
Copies from a repair that ended before the upgrade stay until an ordinary merge or compaction.
