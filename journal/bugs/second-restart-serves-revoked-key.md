# second_restart_serves_revoked_key

**Found by** a model that tested the fixes.

**Symptom.** After a second restart alone, a relay served what it had withheld.

**Cause.** The first withheld index of each feed was only in memory.

**Fix.** The store records it in the commit of that post, as the value `\xfffirst-append/` and the tangle's ID.

**Cost.** One value for each tangle that grows during the wait. Its deletion joins the next commit, so a relay that stops before
that withholds those posts again.

**Test.** `tests/cases/keys/second_restart_serves_revoked_key.py`, and `a_relay_that_restarts_alone_withholds_new_members_only_posts_until_it_has_the_revocations`.
