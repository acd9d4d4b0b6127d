# blocked_feed_stops_event_stream

**Found by** a model that tested the core.

**Symptom.** A feed that was blocked during its download stopped the events of all feeds for good.

**Cause.** The stream waited for a sync that no relay would allow.

**Fix.** The wait is [bounded](download-of-one-feed-stalls-all-events.md).

**Test.** The case of this name.
