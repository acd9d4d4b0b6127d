# roster_change_voids_channel_voucher

**Found by** the simulator, seed 12006921 at 31b5169.

**Symptom.** One home was absent, and a relay was added and removed. One of the other two homes was current, and the devices of the
second were not, for as long as the replica channel between the two stayed open.

**Cause.** A channel reports `is_current` once, and that counts for one epoch. A roster change starts an epoch but keeps the channels.

**Fix.** A stale tangle whose voucher is from before a roster change opens its synced channels again, once. The rule for currentness is unchanged.

**Test.** `a_home_becomes_current_after_a_roster_change_although_its_replica_channel_is_older`.
