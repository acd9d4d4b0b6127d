# edit_precedes_block_enforcement

**Found by** a model that tested the fixes of conversations and recoveries.

**Symptom.** A blocked follower read an edit from after the block.

**Cause.** Only a new post removed such followers first.

**Fix.** An edit and a restore do too. A new description does not.

**Test.** The case of this name.
