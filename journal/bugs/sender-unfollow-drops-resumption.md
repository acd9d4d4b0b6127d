# sender_unfollow_drops_resumption

**Found by** a model that tested the fixes of conversations and approvals.

**Symptom.** A sender wrote offline in a closed conversation and unfollowed it. No request followed.

**Cause.** Only followed conversations were checked.

**Fix.** Unfollowed ones are checked too.

**Test.** The case of this name.
