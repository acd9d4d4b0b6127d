# new_disks_end_suspension (open)

**Found by** the simulator, seed 11007009 at 4971431.

**Symptom.** A feed with two absent homes was current, and stopped being so when a relay that is not its home got a new disk.

**Cause.** `AbsentRelay::is_suspended` needs a second relay that remembers the absent one's progress, as a witness that it has not run unseen.
The last such relay lost its disk. A new disk counts as a witness only if its lost store may have had unfetched posts, and only in memory.

Seed 12012505 at 31b5169 has the same cause with one absent relay. A single relay remembered its progress, and so was the witness for all
but itself. After a restart it could not vouch for a new disk, which stayed incomplete. Seed 13105617 at e47660e is the same, after a pause.

**Left to try.** A replacement whose run was fully seen could stay a witness. The last home would have to store that, and to rule out another
replacement during its own restart.

**Tests.** `new_disks_end_suspension` and `a_new_disk_becomes_complete_if_only_one_relay_remembers_the_suspended_one` are expected to fail.
A fix must keep `a_second_new_disk_does_not_make_a_witness_of_a_home_that_ran_unseen` passing.
