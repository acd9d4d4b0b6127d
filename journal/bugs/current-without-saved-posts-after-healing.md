# current_without_saved_posts_after_healing

**Found by** a model that tested saving and replication, and by one that reviewed the design.

**Symptom.** 11 s after a partition had healed, with all relays included, a new reader was current with half of 3,001 saved posts.

**Cause.** The posts were saved with excluded relays, so they did not count, and the votes of two acting homes sufficed. The serving home had
the inventory's offer of them and was fetching it in the background. A home that had once caught up ignored its open offers.

**Fix.** `is_answer_current` is false while an offer of an inventory or a listing is open for the tangle. The waiting read takes the fetch out
of the background. A vote that comes with its posts replaces its voter's offer, so the listings after an exclusion delay no read. Posts still flow meanwhile.

**Test.** `tests/cases/fleet/current_without_saved_posts_after_healing.py`, and `healed_reads.rs` in the relay's fleet tests, in virtual time.

**Cost.** After a relay has reconnected, a read waits for the comparison with its copy, unless the offer's digest or heads show that it has
nothing new. Over a slow link it waits for the posts. With 4 MiB on two substitutes and saturated relays, that took 6.75 s of virtual time.

**Not covered.** The time until the inventory arrives, and the offers of a relay with a disk fault, whose fetch may never end.
