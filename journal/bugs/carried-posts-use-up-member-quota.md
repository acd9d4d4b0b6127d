# carried_posts_use_up_member_quota

**Found by** a model that tested access control.

**Symptom.** A stolen laptop gave a member 3 MB in a direct sync. The member's device uploaded them, and its posts were
then refused in all of its feeds, for good.

**Cause.** A home charged the uploader's storage quota for every post, whoever had signed it.

**Fix.** Other people's feed posts have counters of their own: the limit in each feed, and four times that in all.
Charging the author was rejected, because admission precedes the check of signatures.

**Cost.** An identity can store more at a home. The member's later posts in the flooded feed still wait for their
ancestors. A body that is uploaded after its header still counts as the uploader's own.

**Test.** `tests/cases/local-network/carried_posts_use_up_member_quota.py`.
