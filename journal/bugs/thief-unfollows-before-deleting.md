# thief_unfollows_before_deleting

**Found by** a model that tested devices.

**Promise.** ERASE-3, AUTH-9.

**Symptom.** A stolen device unfollowed a feed and then deleted 20 posts. The person's other device had evicted them, so they were gone after the homes' period.

**Cause.** The eviction compared the signing key with the device's keys, and not the identity.

**Fix.** Unfollows and budgets spare every post of the person, except in an app. See [own-copies.md](../own-copies.md).

**Test.** `tests/cases/devices/thief_unfollows_before_deleting.py`, `an_unfollow_and_a_budget_keep_the_posts_of_the_persons_other_keys`, and the oracle of the workload `eviction`.

**Cost.** A budget cannot free the texts and the fetched files of the person's other devices and apps.
