# large_undo_blocks_device

**Found by** the test suite on a busy machine, after [restores began to fetch first](../restore-fetches-first.md).

**Symptom.** `undo` of 5,000 deletions said that no relay retains the texts of 1,085 to 2,680 of them, in four of eight runs.

**Cause.** The posts were requested in the order of their IDs, so the fetch queue got thousands of one-entry ranges. For a range that lacked
nothing, the search for its newest missing entry went on through all earlier entries. That blocked the node's thread for up to 62 s, in which
the connection and the requests timed out.

**Wrong guesses.** That signing did not see uncommitted bytes, and that a lost connection ended the wait. Stack samples showed the search.

**Fix.** The search stops at the start of its range, and `undo` requests in log order.

**Test.** `one_command_restores_5000_posts_that_a_thief_deleted`.
