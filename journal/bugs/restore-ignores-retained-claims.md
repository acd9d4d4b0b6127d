# restore_ignores_retained_claims

**Found by** a model that tested the fix of `restore_counts_as_saved_early`.

**Symptom.** The serving home's retained copy has expired, and the other two still have theirs. A restore counts as saved while the post is
`missing`, so the device keeps its gateway until those copies expire too. It showed for an admin's restore of a post that its author had
once deleted and restored, and for a removed member's restore.

**Cause.** The device had its own, narrower version of the relays' rule for who may fetch a retained copy, and ignored the claims of
copies that it believed to be out of reach.

**Fix.** Both use `MessageState::is_fetchable_by` and `ReadAccess::includes_entry`. The device computes its read access from its own graph.

**Cost.** These restores too stay unsaved until the device uses another home or the copies expire.

**Tests.** `an_admins_restore_awaits_the_retained_text_of_a_post_that_its_author_once_restored` and
`a_removed_members_restore_awaits_the_retained_text`.
