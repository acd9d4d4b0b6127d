# stale_notice_refuses_other_device

**Found by** a model that worked on [exceeded_invite_refuses_rejoin](exceeded-invite-refuses-rejoin.md).

**Symptom.** A partition has exceeded an invite. A member leaves, returns with it on another device, and gets `invite_used_up`.

**Cause.** Only the device that had joined knew that the other side's notice does not apply to the person.

**Fix.** Once it has caught up, a device ignores such a notice if its copy of the feed has a grant to the person for that invite. The relays
serve a former member that part of the feed.

**Cost.** Such a device gets that refusal only once an admin is online.

**Test.** `a_stale_notice_does_not_refuse_another_device_of_a_returning_member`, which failed before the fix.
