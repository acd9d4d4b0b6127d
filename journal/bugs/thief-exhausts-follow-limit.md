# thief_exhausts_follow_limit

**Found by** a model that tested revocation, as a lead. It was reproduced on the virtual network.

**Symptom.** A stolen device followed 8,000 IDs. After its revocation, the owner could still neither create nor follow a feed.

**Cause.** The limit counted every follow, and those that the revoking device has received stay in effect.

**Fix.** It omits the feeds that only revoked keys have followed. Unfollowing those would also drop a retired device's feeds.

**Cost.** The thief's IDs stay in the list until they are unfollowed. With retired devices, a person can follow more than 8,000 feeds; a relay
refuses a connection's channels beyond 20,000.

**Wrong guess.** That such IDs keep the revocation from real feeds. With 21,000 followed and unfollowed IDs, a member had it within 2 s.

**Test.** `the_follows_of_a_revoked_key_do_not_count_against_the_limit`, which failed before the fix.
