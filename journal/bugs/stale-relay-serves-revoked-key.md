# stale_relay_serves_revoked_key

**Found by** a model that tested the documented limits.

**Symptom.** A relay was down during a revocation and restarted alone. It sent the revoked laptop a member's new post.

**Cause.** It trusted its filter of revoked keys at any age.

**Fix.** After a start, a relay sends devices no members-only post that it committed since, until it has merged another
relay's filter. If that brought new entries, its devices authenticate again first. A feed then waits until the reachable
relays have sent their posts of it, which may remove a member.

**Cost.** A local relay that restarts during an outage stops forwarding new members-only posts, grants included, until a second
relay is reachable. Members then depend on the local network. A provisional relay and a network's only relay do not wait.
In an ordinary restart, such a post can wait for two ticks of 250 ms after the feed has caught up. The protocol has one more
control message, which older devices skip.

**What remains.** A relay that is cut off while it runs, and two relays that both missed the revocation and reach only each other.

**Test.** `tests/cases/keys/stale_relay_serves_revoked_key.py`, and
`a_relay_that_restarts_alone_withholds_new_members_only_posts_until_it_has_the_revocations`, which also removes a member.
