# expired_join_cancels_other_devices_request

**Found by** a model that tested the fixes of cascades and invites. It is a regression of
[cancelled_join_uses_up_invite](cancelled-join-uses-up-invite.md).

**Symptom.** Two devices of a person asked to join with different invites. The first invite expired, and the valid request was never granted.

**Cause.** A refused join unfollows its feed. The other device took that for the person's decision, and sent the admins a cancellation.

**Fix.** A device sends a cancellation only for its own user's command, or if the feed list says that the person has left.

**Cost.** A request whose feed is unfollowed on another device takes a use, as it did before cancellations.

**Tests.** `a_request_is_granted_after_another_devices_request_has_expired`, which failed before the fix, and
`leaving_on_another_device_cancels_the_request_at_the_admins`.

The unfollow itself was [fixed later](refused-join-unfollows-on-other-device.md).
