# A failed reinstatement ends the purge

**Found by** a model that tested real processes.

**Symptom.** After `feed reinstate` had failed offline, late posts of the removed member stayed.

**Cause.** The command had three commits: the end of the purge, the restores and the grant. Its check for missing copies came
after the second.

**Fix.** It fetches the copies, checks them, and then signs the restores and the grant and ends the purge in one commit. See
[the design](../moderation-commits.md).

**Test.** `failed_reinstatement_ends_purge`, `a_failed_reinstatement_restores_nothing_and_keeps_the_purge` and
`a_kill_at_any_commit_of_a_reinstatement_leaves_all_of_it_or_nothing`.

**Cost.** The command reads the person's posts three times instead of once. Not timed.
