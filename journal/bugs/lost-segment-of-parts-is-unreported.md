# A lost segment that held only file parts was not reported

**Found by** a model that tested damage. A device fetched the file again, and `doctor` called the disk intact.

**Cause.** An open that misses a file rebuilds the index, and reported damage only for the gaps in logs. Parts leave none.

**Fix.** The open reports each case in which the index names a file that is missing or truncated. A first attempt did so for the catalog's
files too, and failed the crash tests: the catalog still lists the sources of the compaction that wrote it. A segment that is
lost together with the index has [its own fix](lost-index-hides-lost-segment.md).

**Test.** `a_lost_segment_that_has_only_parts_is_reported`.

**Cost.** None measured.
