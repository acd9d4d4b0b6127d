# feed_receipts_save_identity_post

**Found by** the simulator, seed 9812041 at 63256e0.

**Symptom.** A device called a post of its identity log saved, while one relay had it in that log.

**Cause.** A courier that requests receipts by name also named the identity posts that the feed links. The feed's homes signed for
them. A receipt names no tangle, so the outbox counted those receipts in the identity log.

**Fix.** The courier names only the feed's own posts.

**Wrong guesses.** That the post was the short copy of a removal. And that another person's courier could cause it: that test passed without the fix.

**Test.** `the_receipts_of_a_carried_feed_save_no_post_of_the_couriers_identity_log`, in which no relay has the saved post without the fix.
