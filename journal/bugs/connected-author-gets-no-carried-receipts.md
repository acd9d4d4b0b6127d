# connected_author_gets_no_carried_receipts

**Found by** a model that tested the local network.

**Symptom.** A carrier brought no receipts for a post that it took while both devices counted as connected.

**Cause.** `needs_receipts` was computed only at a commit or a new channel, and ignored a relay that cannot save.

**Fix.** The author repeats `Unsaved` when its gateway is lost or stalls.

**Test.** `a_courier_carries_receipts_for_a_post_from_before_the_detection_of_an_outage`.

**The remainder**, the case `isolated_relay_blocks_carried_receipts`, failed in 1 of 6 runs: the carrier left before the author's gateway counted as stalled.
A device now records every feed in which it takes a peer's posts, and requests its receipts once that peer's connection or its own relay connection
has ended. Requesting them at once would cost each live post a request from every member. The test is
`a_courier_carries_receipts_for_a_post_whose_author_leaves_before_its_gateway_stalls`.
