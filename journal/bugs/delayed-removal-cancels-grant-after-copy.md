# delayed_removal_cancels_grant_after_copy

**Found by** a model that tested the fix of [revocation_waits_behind_quota](revocation-waits-behind-quota.md). It is narrowed, and
still open.

**Symptom.** A removal's short copy passed a flood, and an admin granted the role again. The original then cancelled that grant.

**Cause.** One removal was two `revoke` posts, and by R2 each cancels every grant that does not follow it.

**Fix.** Where a quota can hold up a removal, the device signs only the short `revoke`. A demotion is followed by an ordinary grant of the
lower role, because the short grant lacks the revocations that would protect it from a backdated removal. A stored cascade now covers the
grants that its `revoke` cancels, since a short past need not have them.

**Rejected.** Signing the cancelled grant again on the revoker's device. That would turn a thief's grant into the owner's.

**Cost.** Such a removed member can never fetch more than the short past.

**Test.** `a_grant_stays_after_a_removal_or_demotion_that_passed_a_flood`. Its first round is the former expected failure.

## Still open

If the member's own posts have the flood in their past, the relays refuse the short `revoke`, and the device signs a shorter one. The first
then cancels a grant that follows only the second. The Rust test with this bug's name is now an expected failure for that case. An offline
device cannot know which posts the relays have. Leaving all of the member's posts out would label them, and make their grants lapse, in
every such removal.
