# gap_blocks_events_during_outage

**Found by** a model that tested the product through its API.

**Symptom.** During a relay outage, one post in a gap stopped the events of all feeds if a download was pending.

**Cause.** A stream waited for an unsynced feed's bodies whenever the device had a network, reachable or not.

**Fix.** It waits only while a relay is expected.

**Cost.** During an outage, a post without its text is sent as `missing`, and a `post_update` follows.

**Test.** `tests/cases/events/gap_blocks_events_during_outage.py`.
