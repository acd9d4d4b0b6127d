# refused_join_unfollows_on_other_device

**Found by** a model that tested the fixes of cascades and invites.

**Symptom.** Two devices of a person asked to join with different invites, and one was refused. The other reported `join_cancelled`, and the
feed was unfollowed.

**Cause.** A refusal undid its device's follow, and nothing told that device of the other request.

**Fix.** Each request writes a follow to the feed list, and a refusal unfollows only if no other device's follow is in effect. A follow that has
not arrived yet beats the concurrent unfollow. No new kind of entry was needed.

**Cost.** If both requests are refused, the feed stays followed without a role, as after two requests on one device.

**Test.** `a_refusal_keeps_a_feed_that_another_device_has_asked_to_join`, the former expected failure.
