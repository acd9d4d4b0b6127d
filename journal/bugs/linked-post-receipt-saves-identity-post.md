# linked-post-receipt-saves-identity-post

**Found by** the simulator, seed 9301558

**Symptom.** An identity post counted as saved although its identity log's homes lacked it.

**Cause.** The audit of a feed asked for receipts of the identity posts that the feed links. A receipt names no tangle,
so it counted for the identity log.

**Fix.** The audit skips linked identity posts.

**Cost.** None known.

**Test.** The seed, which failed before the fix, and `a_query_requests_no_receipt_for_a_linked_identity_post`.
