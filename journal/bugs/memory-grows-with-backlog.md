# memory_grows_with_backlog (open)

**Found by** a model that ran `benchmarks/scale` at ten times its size.

**Symptom.** Saving ten million offline posts took 4.6 GB, and 1,000 stalled event streams 1 GB.

**Cause.** The outbox kept each unsaved post in two maps, which took about 190 bytes for it after a start. An event stream has
no queue, and reads one batch at a time, so its memory depends on the number of streams only.

**Narrowed.** The outbox now keeps ranges of log indexes, and the IDs of only the newest 1,024 to 2,048 posts and the requested ones of each tangle. It reads the others from the log.

**What remains.** The case still measures 149 bytes for each post. By reading, that is the store's index of second copies, which has a map entry of 56 bytes
for each header and each body. A start and a large receipt also list all of their IDs for a moment.

**Rejected, untried.** A limit on the posts that have a second copy would give up that promise for the longest backlogs. Entries with ID prefixes would still take
about 48 bytes for a post. A bound needs that index on disk, without sharing the log's. The event streams have no common budget either.

**Earlier attempt.** We looked for a leak or an unbounded queue, and found none. Reading the feed's summary after a start took another 165 bytes for each
post of the feed, saved or not; that was not traced.

**Test.** `tests/cases/storage/memory_grows_with_backlog.py`, which is expected to fail.
