# refusal_hides_partitioned_grant (open)

**Found by** a model that tested the fixes of revocations and joins.

**Symptom.** One side of a partition grants a request, and the other refuses it as used up. The admins list the member, but its join stays refused.

**Cause**, by reading. A refusal unfollows the feed, so the device never receives the grant.

**Left to try.** Syncing such a feed until the invite's expiry, as after a cancellation. No fix was attempted.

**Test.** `tests/cases/joins/refusal_hides_partitioned_grant.py`, an expected failure. The bug also failed the setup of
`exceeded_invite_refuses_rejoin` in 1 of 16 runs, so that setup now waits until the newcomer has its grant.
