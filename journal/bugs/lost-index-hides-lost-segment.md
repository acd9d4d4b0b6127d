# A segment that was lost together with the index was not reported

**Found by** the model that fixed [the loss of such a segment alone](lost-segment-of-parts-is-unreported.md). A relay's store
then counted as complete, and `relay check` passed.

**Causes.** The catalog listed the sources of the compaction that wrote it and not its pack, so an absent file proved nothing.
And only the index knew how far the log had reached: without its last segments, a store looked like an older one.

**Fix.** The catalog names those sources and the pack. Every other listed file must be whole, and so must either all sources or the pack.
An empty file, such as `00000007.last`, is renamed after each new segment's name is durable. It needs no sync and no free block.

**Rejected.** Listing only the files that remain after the compaction: a cancelled one deletes its pack and keeps the sources.
Reporting every missing index as a loss: the manual allows deleting it. Writing a catalog for each segment: it can have many megabytes.

**Test.** `each_segment_or_pack_that_is_lost_together_with_the_index_is_reported`.

**Cost.** One directory listing and one rename for each segment. An upgrade writes a catalog of up to 256 KiB again, and a larger one
gets the new fields at its next compaction.

**Limit.** Without the index, a last segment that is cut at the end of a frame still looks like an older disk.
