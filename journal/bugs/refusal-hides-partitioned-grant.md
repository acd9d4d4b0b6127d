# refusal_hides_partitioned_grant

**Found by** a model that tested the fixes of revocations and joins.

**Symptom.** One side of a partition granted a request, and the other refused it. The admins listed the member, but its join stayed refused.

**Cause.** A refusal unfollowed the feed, so the device never received the grant.

**Fix.** A refusal does not unfollow, and [a grant outranks it](../join-intents.md).

**Test.** `tests/cases/joins/refusal_hides_partitioned_grant.py`. Its refusal now comes from a withdrawal, since no partition exceeds an invite any more.
