# power_loss_hides_damage_to_last_commit

**Found by** the model that fixed the simulator's seed 9617847.

**Symptom.** A power loss, and then damage to one post of the last commit, cost all posts of that commit without a report.

**Cause.** The empty frame that tells damage from a torn write was not synced.

**Fix.** A commit of own posts records its end in the file `copies`, so damage to it is damage. Any other discarded tail is reported by
`doctor` as an interrupted or damaged commit, and is fetched again. Telling those two apart would take a second sync for each received post.

**Tests.** `damage_to_the_last_own_commit_after_a_power_loss_is_reported` and
`a_discarded_last_commit_of_received_posts_is_reported_and_fetched_again`.
