# exceeded_invite_refuses_batched_rejoins

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** Five members of an invite at 6 of 5 uses left, and asked to return while no admin ran. Two got `invite_used_up`.

**Cause.** Those admitted earlier in the batch were added to the competing uses, which had some of them already.

**Fix.** The admin counts the union.

**Test.** `all_remaining_members_of_an_exceeded_invite_return_in_one_batch`, which failed before the fix.
