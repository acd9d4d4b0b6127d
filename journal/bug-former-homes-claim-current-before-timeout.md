# former_homes_claim_current_before_timeout (open)

**Found by** the simulator, seed 11028213 at 4971431.

**Symptom.** A device called a feed current without a post that two homes had stored before its connection began.

**Cause.** A drain reached a majority, and a partition kept it from two of the feed's three homes. The third home and the new one stored the post.
The two others notice the partition only after their connections' timeout of 2 s, and are a quorum under the old roster until then.

**Left to try.** A new home could delay its receipts until the former homes have the roster, or have had the time to notice the partition.

**Test.** `former_homes_claim_current_before_timeout`, which is expected to fail.
