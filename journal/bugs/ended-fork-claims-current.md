# no_read_is_current_between_the_end_of_a_fork_and_the_inventories_of_the_other_side

**Found by** one failure of `reissue_of_three_way_fork_drops_saved_posts --merge` on a loaded machine. It did not recur in 20 further runs. A delay
of 500 ms shows it in virtual time.

**Symptom.** Just after a roster had ended a fork, a feed was current without a post that the other side had saved.

**Cause.** That save counts only in the log that was replaced. The relays voted again as soon as they had the new roster, before they had dialled the other
side's added relays and got their inventories.

**Fix.** After a fork, no read is current until each relay has sent its inventory or was found unreachable.

**Cost.** Feeds are current up to 10 s later after a fork, if a relay neither answers nor refuses.
