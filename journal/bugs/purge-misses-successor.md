# A purge misses the successor of a converted feed

**Found by** a model that tested real processes.

**Symptom.** An offline admin's purge that was concurrent with a conversion left the spammer's posts in the successor. A second
model found the same as `purge_misses_converted_feed`.

**Cause.** A purge's record named one tangle, and only the revocation was copied.

**Fix.** A purge starts itself in the feed's other tangle once the role has ended there, with the same end time. After a
readmission there, only a copied revocation counts.

**Test.** `purge_misses_successor`, and `a_purge_extends_to_a_concurrent_successor_also_after_a_kill_or_an_unfollow`.

**Cost.** Until then, each commit of the other tangle costs one lookup of the person's role changes.
