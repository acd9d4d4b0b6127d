# election_backoff_delays_exclusion

**Found by** a model that tested the fleet log's backoff.

**Symptom.** After seven leaders had been lost in turn, the next election took 17 s without any delay in the network.

**Cause.** The backoff also stretched the wait between the ranks of the voters.

**Fix.** After the loss of the leader's connection, the ranks are one tick apart until the next election.

**Test.** The case of this name.

**Cost.** The factor still grows with each lost leader, and decays slowly.
