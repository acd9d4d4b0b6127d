# memory_grows_with_backlog (open)

**Found by** a model that ran `benchmarks/scale` at ten times its size.

**Symptom.** Saving ten million offline posts took 4.6 GB, and 1,000 stalled event streams 1 GB.

**Cause.** The outbox keeps each unsaved post in two maps, which take about 190 bytes for it after a start. An event stream has
no queue, and reads one batch at a time, so its memory depends on the number of streams only.

**Attempt.** We looked for a leak or an unbounded queue, and found none. In three rounds of 400,000 posts, saving never raised the
daemon's peak RSS, and left 17 to 27 MB of anonymous memory. Reading the feed's summary after a start took another 165 bytes for each
post of the feed, saved or not; that was not traced. A bound needs an outbox that pages its posts from the store, which was not built.

**Test.** `tests/cases/storage/memory_grows_with_backlog.py`, which is expected to fail.
