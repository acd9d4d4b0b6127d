# post_precedes_block_enforcement

**Found by** a model that tested the clients.

**Symptom.** Without a daemon, a blocked follower whom another device had accepted read the next post of the personal
feed.

**Cause.** The enforcement ran 2 s after a change, and a post did not wait for it.

**Fix.** A post in the personal feed first removes the blocked people who have a role there.

**Test.** The case of this name.
