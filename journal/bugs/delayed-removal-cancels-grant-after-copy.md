# delayed_removal_cancels_grant_after_copy

**Found by** a model that tested the fix of [revocation_waits_behind_quota](revocation-waits-behind-quota.md). It took two fixes.

**Symptom.** A removal's short copy passed a flood, and an admin granted the role again. The original then cancelled that grant.

**Cause.** One removal was two `revoke` posts, and by R2 each cancels every grant that does not follow it.

**Fix.** Where a quota can hold up a removal, the device signs only the short `revoke`. A demotion is followed by an ordinary grant of the
lower role, because the short grant lacks the revocations that would protect it from a backdated removal. A stored cascade now covers the
grants that its `revoke` cancels, since a short past need not have them.

**Rejected.** Signing the cancelled grant again on the revoker's device. That would turn a thief's grant into the owner's.

**Cost.** Such a removed member can never fetch more than the short past.

**Test.** `a_grant_stays_after_a_removal_or_demotion_that_passed_a_flood`. Its first round is the former expected failure.

## The second copy

If the member's own posts had the flood in their past, the relays refused the short `revoke`, and the device signed a shorter one. The first
then cancelled a grant that followed only the second.

**Wrong guess.** That an offline device cannot know which posts the relays have. It knows a subset: all entries before the first one that came from
a direct sync, or that it signed offline, since the gateway last had the whole feed.

**Fix.** A device stores that index for a long feed, and signs one `revoke` whose past has only the member's posts below it, and those that a connected
gateway has. The second copy is gone. In post format 2 a removal is one sparse post anyway.

| Rejected | Why |
| --- | --- |
| Sign the first copy with a key that the second revokes, so that R2 spares the grant | Only a `manage` device can add a key, and the list of devices would show it |
| Omit every post of the member that has much identity log in its past | After one flood that the relays did take, every later removal would label all posts |

**Cost.** Behind a flood, the member's directly synced posts are labelled even if the relays have got them since. If the homes lose posts that the device
had synced with them, the removal waits for their upload within the daily quota.

**Test.** `a_grant_stays_after_the_removal_of_a_member_whose_post_has_a_flood_in_its_past`, the former expected failure, in both formats.
