# granted_follower_keeps_omitted_post

**Found by** the simulator, seed 9702629 at 8dab55d.

**Symptom.** A member's device had a post that the relays lacked, and did not upload it before its next connection.

**Cause.** It had sent the post, which was by a removed member, just before its own grant. A home acknowledges and omits such a post from a non-member.

**Fix.** The home remembers those channels, and has the device open them again when it commits a grant to the uploader.

**Test.** `a_follower_who_is_granted_a_role_uploads_the_posts_that_the_home_has_omitted`.

**Wrong guess.** The post forked its key's chain, but the reconciliation had found it.
