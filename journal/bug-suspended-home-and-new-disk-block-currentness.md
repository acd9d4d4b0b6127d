# suspended_home_and_new_disk_block_currentness

**Open.** Found by a model that tested the fixes of currentness.

**Promise.** Promise 5: connected readers are current 10 s after the last fault. A suspended relay counts as a substitute
(docs/relays.md), and journal/bug-unseen-return-claims-current.md says that the wait ends once the absent relay "is suspended".

**Symptom.** One of three relays is dead and suspended. A second machine goes silent and returns with an empty disk. The third has
every post, but no feed becomes current. `remove-relay` of the dead one was still waiting after 25 s; only `--force` ended the stall.
With four and five relays the feeds became current, in 19 s and 0.4 s. The README's row of `hung_home_and_new_disk_block_currentness`
covers the trigger, but not the suspension or the need for `--force`.

**Frequency.** 3 of 3 runs, idle. It is a regression of a8d9c73: ac5fa33 and 7edd28b pass.

**Cause, from reading.** `handle_joint_loss` (crates/tangle-relay/src/replication/epoch.rs:288) doubts a silent relay together with each
absent one, also a suspended one. Only `covers_pair` could close that gap. It needs `AbsentRelay::is_suspended` (absences.rs:53), which needs
another relay that has kept its disk as a witness. With three relays the only other one is the empty one.

**Failed attempt.** Skipping a suspended partner in that clause of `handle_joint_loss` did not make the case pass, and was not traced further.

The commit that caused it stays, because it ends wrong answers, and this is a stall.

**Test.** `tests/cases/suspended_home_and_new_disk_block_currentness.py`, which is expected to fail.
