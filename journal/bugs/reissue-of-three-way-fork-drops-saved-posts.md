# reissue_of_three_way_fork_drops_saved_posts

**Found by** a model that tested the fixes of commands and roster forks.

**Symptom.** After a fork into three rosters, the reissue dropped one side's added relays, with saved posts.

**Cause.** The operator kept only one of the other rosters.

**Fix.** It merges all that have the highest version.

**Test.** `tests/cases/fleet/reissue_of_three_way_fork_drops_saved_posts.py`.
