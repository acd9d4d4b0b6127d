# reissue_keeps_unstarted_relay

**Found by** a model that tested the fixes of commands and roster forks.

**Symptom.** After a reissue, the feeds whose homes include two added relays that never ran stay not current.

**Cause.** [The reissue now keeps the other side's added relay](reissue-of-equal-fork-drops-saved-posts.md), and nothing tells a relay that never ran from a stopped one with saved posts. The stall itself was not traced.

**Open.** The earlier behaviour lost posts, so the fix stays.

**Test.** `tests/cases/fleet/reissue_keeps_unstarted_relay.py`, an expected failure.
