# second_stream_loses_gap_events

**Found by** a model that tested the product through its API.

**Symptom.** With more than 256 posts in a gap, a second stream lost `post` events, and the first got some twice.

**Cause.** Every reader could defer an event, also one that another had sent, and evicted earlier deferrals to do so.

**Fix.** Each feed stores the highest sequence number that has been decided. Only the first reader to pass it can defer.

**Cost.** One value for each feed that has had a gap. The list still has 256 entries: a stream that is between a
deferred post and its late arrival when a later gap evicts the entry gets `post_update` in place of `post`.

**Test.** `tests/cases/events/second_stream_loses_gap_events.py`.
