# page_undo_makes_deletion_final

**Found by** a model that tested the clients.

**Symptom.** Two stolen devices deleted one post concurrently. The page's two "Undo them" buttons left it deleted by the owner's key, and
its text expired.

**Cause.** Each button sends one key's changes. Undoing the winning deletion signed the other one anew, as in
[undo_adopts_thiefs_edit](undo-adopts-thiefs-edit.md). That bug's fix kept the deletion in the list, but its expiry still ran.

**Fix.** Undoing a deletion or removal ignores the concurrent ones of revoked signers, and so restores the post.

**Cost.** It does so too if one of those was honest, by a device that has been retired since.

**Test.** `undoing_each_keys_concurrent_deletion_restores_the_post_in_either_order`, which failed before the fix.
