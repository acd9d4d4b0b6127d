# reader_epoch_exceeds_daily_quota

**Found by** a model that tested the previous fixes.

**Symptom.** In a feed of 500 members, nine reactions used up a reader's daily quota.

**Cause.** The first encrypted post after a revocation announces an epoch with an envelope for each member, which counted against
the readers' quota.

**Fix.** Each removal, and each key revocation by a writer or an admin, gives each device a bucket of its own for an announcement
of up to 256 bytes a member. Exempting all announcements would let a reader store any amount on every member.

**Test.** The case of this name.
