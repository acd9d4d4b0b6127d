# flooded_identity_log_delays_post

**Found by** the simulator, seed 11420745 at 31b5169, and again by seed 13018560 at 5972cb8.

**Symptom.** At 50 kbit/s, the first post after a member's removal was not saved within 60 s.

**Cause.** That post needs a new epoch, whose announcement links all that the device has of the members' identity logs. A stolen key had
added a megabyte to one of those, and its device was a direct peer of the author's. The upload of that takes about three minutes.

**Wrong guess.** The log's size alone does not suffice. If the relays have it already, the post is saved within 10 s.

**Open.** No fix was tried. An announcement that omits a long log would also omit a revocation at its end, and so be sealed to the thief.

**Test.** `flooded_identity_log_delays_post` is an expected failure.
