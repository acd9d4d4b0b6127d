# Adding relays made a thief's deletions final

**Found by** a model that tested deletions and restores. A thief deleted a post in each of 24 feeds, the victim recovered at once, and
the operator grew the network from 3 to 9 relays. `undo --yes` then left about a quarter of the posts `missing`.

**Cause.** Each displaced home handed off the headers and dropped its retained copy, although the expiry was suspended.

**Fix.** [Retained copies are replicated and handed off](drain-destroys-retained-copies.md). A copy whose period has ended is
accepted if the receiver itself finds the signer revoked.

**Tests.** The case `adding_relays_drops_retained_copies`, and
`a_revocation_suspends_the_expiry_on_homes_without_the_identity_log_and_on_their_new_disks`.

**Cost.** None beyond that fix.
