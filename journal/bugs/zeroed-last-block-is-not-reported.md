# Damage to the last block of a device's log was not reported

**Found by** a model that tested the store's faults.

**Symptom.** One zeroed or garbled block at the end of the log destroyed eight acknowledged, unsaved posts of eight commits. `doctor`
passed, and `unsaved_count` was 0.

**Cause.** Recovery took any gap that reaches the end of the last segment for a torn write. The empty frame that confirms a commit
usually shares its block.

**Fix.** After a commit of own posts, the store writes the log's position to `unsynced`. A log that ends before that position is
damaged. The next commit lowers the position again, and a backup reads it before the log.

**Rejected.** Counting a zeroed sector as damage: a torn write that extends the file leaves zeros too. Comparing the position only for a torn
tail, as the first fix did: a model that tested it lost six posts unreported, by a block that kept its earlier contents.

**Test.** `damage_to_the_end_of_the_log_is_reported_and_a_later_torn_write_is_not` and `a_lost_write_of_own_posts_is_reported`.

**Cost.** One write of about 20 bytes, without a sync, for each such commit. A plain copy of a running device reports a loss if the
device published between the copying of its log and that of `unsynced`.

**Limit.** A power loss can take the position. `power_loss_hides_damage_to_last_commit` has what follows from that.
