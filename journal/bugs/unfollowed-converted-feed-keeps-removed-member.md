# A removal in an unfollowed converted feed reaches one tangle

**Found by** a model that tested conversions on real processes.

**Symptom.** The command reported success. The removed admin still erased posts in the predecessor, and the subject of a cascade
read on in the successor.

**Cause.** Links were stored, and roles copied, only for followed feeds. A lookup synced one tangle, and a confirmation waited for
one.

**Fix.** Links and copies cover unfollowed feeds. A lookup of either tangle syncs both, and a confirmation waits for the pending
copies and for both deliveries.

**Test.** `tests/cases/conversion/unfollowed_converted_feed_keeps_removed_member.py`, and
`a_removal_reaches_the_successor_of_a_feed_that_the_admin_unfollowed_before_the_conversion`.

**Cost.** An admin's key revocation syncs both tangles of each unfollowed converted feed for a minute.
