# second_gap_loses_post_events

**Found by** a model that tested the product through its API.

**Symptom.** A client that was disconnected during two gaps got no `post` event for 144 posts.

**Cause.** A feed kept 256 deferrals, and the second gap evicted those of the first.

**Fix.** Each deferred post has its own record, which is kept as long as the feed. The limit of 256 counts only posts
that still wait. Streams find a released event by that record, also when the store has discarded its late arrival.

**Cost.** One small value for each post that was ever deferred.

**Test.** `tests/cases/events/second_gap_loses_post_events.py`.
