# Admins' devices copy one removal without end

**Found by** the seeded model of the roles rule, at seed 210.

**Symptom.** Every admin's device signed a further `revoke` in the successor in each round, and the roles stayed unequal. It was
not run on real processes.

**Cause.** A member was granted again after the copy of a removal from the predecessor. A device that lacked the original copied
that grant back, and the original cancelled the copy. All copies of a revocation are one operation, so no further one could cancel
the new grant.

**Fix.** A revocation that the successor has a copy of is not copied again. The new grant is copied to the predecessor once more
instead.

**Test.** `roles_become_equal_or_reported_and_exceed_no_command`.

**Cost.** None measured.
