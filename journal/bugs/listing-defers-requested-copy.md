# A listing deferred a copy that its source had asked for

**Found by** `every_reconnect_is_current_with_all_saved_posts_while_relays_fail_one_after_the_other`, when a change of the election
shifted its trace. It also failed without that change, for one of five other seeds of the network.

**Symptom.** One substitute held up the checkpoint for 9 s. The next failure then left a gap, and a feed was not current.

**Cause.** A relay that has just started counts no other as absent, so it defers the copies that only listings offer. The source's
offer of a copy, which should end that, was merged into the listing's, since the most urgent kind of two offers wins.

**Fix.** The fetch remembers that a copy was asked for.

**Test.** The one above.
