# cancelled_join_is_granted

**Found by** a model that tested the clients.

**Symptom.** A request that `feed leave` had cancelled made the person a writer, whose status said "Could not join".

**Cause.** The request stayed in the mailbox, which only admins can empty, and the device no longer synced the feed.

**Fix.** The device stores the cancellation, and syncs the feed until the invite expires. After leaving, it gives up a
role that an invite granted. After unfollowing, which keeps roles, the join reports the role.

**Test.** `tests/cases/joins/cancelled_join_is_granted.py`, and `crates/tangle-device/tests/device/invites/departures.rs`.

**Cost.** The person is a member until that device next syncs with a relay, and takes one of the invite's uses. The left
feed is deleted only after the departure or the expiry.

**Rejected.** A cancellation message could save the use, but not replace this: it can come after the grant.

**Review.** A model that had not written the fix found that a departure removed the role of a person whose other device had
followed and unfollowed the feed since. It now acts only while a current feed list says that the feed is left.

**Later.** A cancellation message now saves the use: [cancelled_join_uses_up_invite](cancelled-join-uses-up-invite.md).
