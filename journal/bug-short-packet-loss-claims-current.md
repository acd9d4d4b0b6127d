# A home vouched for an empty disk before it noticed a cut

- **Found by:** A model that tested the core.
- **Symptom:** A home missed a post through a second of packet loss. One saver returned empty, the other was cut off, and a reader was current without the post.
- **Cause:** The return of the first saver erased the time of its loss, so the timeout of the second found no pair.
- **Fix:** That time outlasts the return, and an incomplete store accepts no voucher until the connection timeout has passed.
- **Test:** `tests/cases/short_packet_loss_claims_current.py`.
- **Cost:** While a relay is absent, a new disk is complete 2.5 s later, after a second round of inventories.

The first attempt kept the claim that the empty relay had made with its old disk, and the case still failed.

One variant is open: both savers stop during a cut that heals before it times out, and one returns empty. The third home takes
that for two stops without lag, since the transport reports a reset like an orderly close. Seed 199 of the search found it, and
`two_homes_that_stop_during_a_short_cut_hide_no_post` is the expected failure.
