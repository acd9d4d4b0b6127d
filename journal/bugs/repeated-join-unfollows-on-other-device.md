# repeated_join_unfollows_on_other_device

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** Two devices asked to join. The first repeated its request, whose expiry then unfollowed the feed for both.

**Cause.** The repetition's follow superseded the other device's, and the join still counted as the only reason for following.

**Fix.** A repetition clears `is_new_feed` if another device's follow is in effect.

**Test.** `the_refusal_of_a_repeated_request_unfollows_only_without_another_devices_request`, which failed before the fix.
