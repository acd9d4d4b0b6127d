# former_homes_claim_current_before_timeout

**Found by** the simulator, seed 11028213 at 4971431.

**Symptom.** A device called a feed current without a post that two homes had stored before its connection began.

**Cause.** A drain reached a majority, and a partition kept it from two of the feed's three homes. The third home and the new one stored the post.
The two others notice the partition only after their connections' timeout of 2 s, and are a quorum under the old roster until then.

**Fix.** A relay defers a tangle's receipts until at most one of its previous homes lacks the new roster, or for 1.5 connection timeouts
(`mesh/roster_transition.rs`). Relays already announce each version, so the protocol is unchanged. A relay that has started or skipped a
version does not know the previous homes, and counts all relays. A relay of 7edd28b defers nothing.

**Cost.** One round trip at a roster change, or 3 s if two relays are unreachable.

**Limit.** The promise covers saved posts. The simulator's check also covers posts that two homes have only stored, so it can still
report such a post in those 2 s.

**Tests.** `former_homes_are_not_current_without_a_post_that_the_new_homes_have_saved`, its variant with restarts, and
`a_roster_change_delays_saves_only_if_two_former_homes_miss_it`.
