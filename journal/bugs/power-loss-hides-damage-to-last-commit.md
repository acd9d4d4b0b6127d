# power_loss_hides_damage_to_last_commit

**Found by** the model that fixed the simulator's seed 9617847.

**Symptom.** A power loss, and then damage to one post of the last commit, cost all posts of that commit without a report.

**Cause.** The empty frame that tells damage from a torn write was not synced.

**Fix.** A commit with a post of the device's person is acknowledged only after a second sync, which covers that frame.

**Cost.** One more `fdatasync` for each such commit.

**Test.** `damage_to_the_last_own_commit_after_a_power_loss_is_reported`.

**Open.** A commit of other people's posts keeps one sync, since a peer has them. `power_loss_hides_damage_to_last_commit` is its
expected failure. By reading, a power loss during the next commit, which overwrites the empty frame, has the same effect.
