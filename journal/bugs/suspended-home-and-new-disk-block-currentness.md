# suspended_home_and_new_disk_block_currentness

Found by a model that tested the fixes of currentness.

**Promise.** Promise 5: connected readers are current 10 s after the last fault. A suspended relay counts as a substitute
(docs/specification/relays.md), and journal/bugs/unseen-return-claims-current.md says that the wait ends once the absent relay "is suspended".

**Symptom.** One of three relays is dead and suspended. A second machine goes silent and returns with an empty disk. The third has
every post, but no feed becomes current. `remove-relay` of the dead one was still waiting after 25 s; only `--force` ended the stall.
With four and five relays the feeds became current, in 19 s and 0.4 s. The README's row of `hung_home_and_new_disk_block_currentness`
covers the trigger, but not the suspension or the need for `--force`.

**Frequency.** 3 of 3 runs, idle. It is a regression of a8d9c73: ac5fa33 and 7edd28b pass.

**Cause, from reading.** `handle_joint_loss` (crates/tangle-relay/src/replication/epoch.rs:288) doubts a silent relay together with each
absent one, also a suspended one. Only `covers_pair` could close that gap. It needs `AbsentRelay::is_suspended` (absences.rs:53), which needs
another relay that has kept its disk as a witness. With three relays the only other one is the empty one.

**Failed attempt.** Skipping a suspended partner in that clause of `handle_joint_loss` did not make the case pass, and was not traced further.

The case's relay was not suspended yet: an absence is long after 10 s at the earliest. The skip would also be unsafe, since the third of
three relays cannot know that a suspension lasts while it reaches nobody.

**Fix.** The empty relay counts as a witness if its [run file](unseen-return-claims-current.md) shows that its lost store had not reached
the absent one. As with four and five relays, the wait then ends once it has missed the absent one for `substitute_delay_seconds`.
Until then, or without that file, `network status` names `remove-relay --force`.

**Tests.** The case, and `a_suspension_among_three_relays_ends_the_wait_after_a_silent_home_gets_a_new_disk`.
`a_suspended_home_that_returns_to_a_majority_hides_no_post` checks the other direction.
