# block_skips_unfollowed_personal_feed

**Found by** a model that tested the clients.

**Symptom.** A block succeeded, and left a follower in the personal feed if its owner had unfollowed that.

**Cause.** The block skipped every unfollowed feed.

**Fix.** The command removes the role there too.

**Test.** The case of this name.
