# revoked_key_block_ends_conversations

**Found by** a model that tested the clients.

**Symptom.** After its revocation, a stolen key's block made the live device leave a conversation. Its decline hid a
request for good.

**Cause.** Blocks and dismissals in the feed list counted even if they were concurrent with their key's revocation.

**Fix.** They are ignored then, like follows and unfollows.

**Test.** The case of this name.

**Cost.** The index keeps only a key's last block of a person, so a stolen key's late unblock still lifts a block that
the same key had set.
