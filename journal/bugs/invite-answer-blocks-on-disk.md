# invite_answer_blocks_on_disk

**Found by** the simulator: `simulate --seed 346 --workloads encryption,two-homes,sudden-absence`, in a debug build.

**Symptom.** The panic "a node's thread waits for the disk". A release build blocks on that read.

**Cause.** After it had signed a grant, `answer_batch` refreshed the invite's record in the same step, which can then no longer be parked.

**Fix.** That refresh is a nested step. If it is parked, the next decision about the invite makes it.

**Test.** `answering_an_invite_does_not_block_on_the_disk` runs that seed, which fails without the fix.
