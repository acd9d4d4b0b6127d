# One unreadable retained copy blocked a drain, and the offers of all later copies

**Found by** a model that tested the operator's tools. 7edd28b does not have the stall.

**Symptom.** With EIO on one sector of a deleted post's text, `remove-relay` of that relay never ended, although three other relays had the copy.

**Cause.** `read_offer` read each entry's record even to name it, and after an error began again with the same entry. So the recipients
were never asked whether they had it, and got no later entry.

**Fix.** The offer after a read error is built from the graph and the index alone (`Store::describe_unreadable_entry`). It names a superset
of the retained slices, so the answer `Complete` is as safe as before. A requested entry stays pending and still blocks the handoff.
The following offers start after the failed entry, and wrap around.

**Rejected.** Dropping the entry would give up an only copy over a transient error. Continuing within the same offer fails on a cold cache,
since the store reports a load's error to every read of that tangle for 100 ms.

**Test.** The case `bad_sector_blocks_drain`.
