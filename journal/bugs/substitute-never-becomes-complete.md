# a_feed_is_current_at_its_substitutes_while_an_unrelated_copy_prevents_checkpoints

**Found by** a model that reviewed the design.

**Symptom.** The three homes of a small feed failed 7 s and ten minutes apart, in a saturated fleet of 12. Two substitutes had every post, but a
follower was not current after 120 s. With one unrelated feed of 1 MiB empty, it was.

**Cause.** Only a checkpoint passed completeness on, and a checkpoint waits for every copy in the fleet.

**Fix.** [Complete views](../complete-views.md).

**Test.** `completeness.rs` in the relay's fleet tests, and `changes_in_turn_leave_every_acting_store_complete` in `tangle-fleet`.

**Cost.** Protocol feature 52, and one stored value of about 90 bytes for each tangle with a substitute, until the next checkpoint.
