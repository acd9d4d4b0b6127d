# rejoined_excess_use_stays

**Found by** a model that tested the fixes of cascades and invites.

**Symptom.** Two partitioned admins admitted an invite's last use. One newcomer left and joined again during the partition, and both stayed.

**Cause.** [The check for excess uses](partitioned-admins-exceed-invite.md) read only each person's first grant, which leaving had cancelled.

**Fix.** The first grant still orders the people, and each of their grants under the invite counts as their use. The signer of the first live
one revokes. After the partition, admins already refuse such a request as used up.

**Tests.** `an_excess_use_is_revoked_if_either_person_rejoins_during_the_partition`, which failed before the fix, and
`a_rejoin_after_the_partition_is_refused_and_the_other_person_stays`.
