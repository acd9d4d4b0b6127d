# A device grants a removed member of a converted feed a role again

**Found by** a model that tested conversions on real processes.

**Symptom.** An offline admin had demoted and promoted a writer in the predecessor. After the owner removed that writer, the
admin's device copied its promotion to the successor, unasked.

**Cause.** A removal was copied only if it cancelled a grant with a live partner. The promotion had no partner, so it looked like
a new grant.

**Fix.** A removal is signed in both tangles. One that has no copy ends every grant of the predecessor. See
[converted-feed-roles.md](../converted-feed-roles.md).

**Test.** `tests/cases/conversion/converted_feed_readmits_removed_member.py`, the model
`a_removal_in_the_successor_ends_all_grants_of_the_predecessor`, and `one_call_signs_a_removal_in_both_tangles`.

**Cost.** A removal waits for the homes of both tangles.
