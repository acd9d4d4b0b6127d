# A relay that returns over a slow link stops the reads of other feeds

**Found by:** a model that attacked 6389f5a4, which caused it.

**Symptom:** two of five relays hung, and one resumed with an uplink of 64 kbit/s. A feed whose three homes were healthy throughout took up to 15 s to become current.

**Cause:** `record_far_side` takes all relays that have timed out for one side of a partition, however long ago that was. Two of them then count as the holders of every tangle there,
and reads wait for the inventory of the one that has returned.

**Fix:** none yet. The change stays, since it prevents a false `is_current`. Untested: leave out the relays that the returned one has not reached either.

**Test:** `slow_returning_relay_blocks_other_feeds`, an expected failure.
