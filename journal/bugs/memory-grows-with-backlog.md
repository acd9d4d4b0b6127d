# memory_grows_with_backlog

**Found by** a model that ran `benchmarks/scale` at ten times its size.

**Symptom.** Saving ten million offline posts took 4.6 GB, and 1,000 stalled event streams 1 GB.

| Cause | Fix | Measured, one run each |
| --- | --- | --- |
| The outbox kept each unsaved post in two maps | It keeps ranges of log indexes, and the IDs of only the newest and the requested posts | About 190 bytes less for each post |
| The index of the second copies had a map entry of 56 bytes for each header and each body | One entry of 24 bytes for both, with 12 bytes of the ID, in 1,024 sorted vectors. A start no longer lists the records | 149 bytes for each post, then 4: the case's first sample includes other memory |
| A stalled stream held a batch that it had read ahead, the batch in progress, and 400 kB in the HTTP server's buffer | It reads only on request, all streams share 2 MiB for their batches, and at most 32 KiB or one event await the socket | 779 kB for each stream over posts of 64 KiB, then 214 kB |

With the last two, `benchmarks/scale` peaked at 269 MB instead of 412 while it saved a million posts, and at 51 MB instead of 107 with 100 stalled
streams, whose CPU time rose from 2.9 to 3.7 s. 1,000 streams took 234 MB. Each is one run on a busy machine.

**What remains.** The index still grows, by a thirtieth of the copies' size on disk, and a start lists the unsaved IDs for a moment. A stream holds up to
two events. Most of those 269 MB was not traced.

**Rejected, untried.** A limit on the posts that have a second copy would give up that promise for the longest backlogs. An index on disk would make
each erasure and each receipt wait for a read, and could not share the log's. Ranges of log indexes do not survive the repair that needs the copies.

**Earlier attempt.** We looked for a leak or an unbounded queue, and found none. Reading the feed's summary after a start took another 165 bytes for each
post of the feed, saved or not; that was not traced.

**Tests.** `tests/cases/storage/memory_grows_with_backlog.py` and `tests/cases/events/stalled_streams_exhaust_memory.py`.
