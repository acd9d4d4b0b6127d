# stale_leader_blocks_recovery

**Found by** a model that tested the fleet log's backoff.

**Symptom.** A leader without a quorum stayed the leader for over a minute, so `network recover` did nothing.

**Cause.** The backoff stretched the leader's quorum check too.

**Fix.** A leader that reaches no quorum counts every tick.

**Test.** The case of this name.
