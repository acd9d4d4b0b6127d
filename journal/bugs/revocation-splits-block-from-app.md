# revocation_splits_block_from_app

**Found by** a model that tested the previous fixes.

**Symptom.** After an offline revocation, the revoked device's last block or unblock counted on the person's devices, but not in
their app.

**Cause.** An app ignores a record that is concurrent with its key's revocation in the identity log. The feed list learns of the
revocation later, so the same change counted there.

**Fix.** If the identity log has such records, each device signs the state that the feed list has for the apps' conversations, and
again whenever that state or the number of those records changes. Letting the records count would have let a thief resume a
blocked conversation.

**Test.** The case of this name.

**Cost.** From then on, each device signs one more identity post for each follow, unfollow and block of such a conversation.
