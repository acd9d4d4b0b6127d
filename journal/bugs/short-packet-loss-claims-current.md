# A home vouched for an empty disk before it noticed a cut

- **Found by:** A model that tested the core.
- **Symptom:** A home missed a post through a second of packet loss. One saver returned empty, the other was cut off, and a reader was current without the post.
- **Cause:** The return of the first saver erased the time of its loss, so the timeout of the second found no pair.
- **Fix:** That time outlasts the return, and an incomplete store accepts no voucher until the connection timeout has passed.
- **Test:** `tests/cases/fleet/short_packet_loss_claims_current.py`.
- **Cost:** While a relay is absent, a new disk is complete 2.5 s later, after a second round of inventories.

The first attempt kept the claim that the empty relay had made with its old disk, and the case still failed.

## Both savers stop during the cut

- **Found by:** Seed 199 of the search.
- **Symptom:** Both savers stopped during a cut that healed before it timed out, and one returned empty. The third home was current without their post.
- **Cause:** The transport reported a reset like an orderly close, so the third home saw two stops without lag.
- **Fix:** A connection that ends without an orderly close counts as lag.
- **Test:** `a_home_does_not_vouch_for_two_others_whose_last_frames_it_lost`, and the case with `--kill-both`.
- **Cost:** A killed process with unread input also resets its connections. If two homes stop within 3 s, one of them so, and one returns empty, their feeds wait for the other.

The search's sequences depend on which packets a kill loses, and had been changed twice to keep failing. The first two pass, also
without this fix, as `two_homes_that_stop_during_a_short_cut_hide_no_post`. The third shows [another bug](unseen-return-claims-current.md).
