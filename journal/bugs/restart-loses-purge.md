# A restart loses a purge

**Found by** a model that tested real processes.

**Symptom.** A daemon that was killed during `feed revoke --remove-posts` had removed the member, and never removed the posts.

**Cause.** The route signed the revocation, waited for the homes, and only then recorded the purge.

**Fix.** `AccessChange::Purge` records the purge in the commit of the revocation, for both tangles of a converted feed. See [the
design](../moderation-commits.md).

**Test.** `restart_loses_purge`, and `a_kill_at_any_commit_of_a_purge_leaves_all_of_it_or_nothing`. The simulator's `moderation`
workload uses the new change.

**Cost.** The removals are now uploaded while the command waits for the homes to confirm the revocation. A purge that names the
caller is refused, where it used to remove the caller and then fail.
