# connected_author_gets_no_carried_receipts

**Found by** a model that tested the local network.

**Symptom.** A carrier brought no receipts for a post that it took while both devices counted as connected.

**Cause.** `needs_receipts` was computed only at a commit or a new channel, and ignored a relay that cannot save.

**Fix.** The author repeats `Unsaved` when its gateway is lost or stalls.

**Test.** `a_courier_carries_receipts_for_a_post_from_before_the_detection_of_an_outage`.

**Still open** as the case `isolated_relay_blocks_carried_receipts`: beside one isolated relay, the post stays at one receipt. A guess is that
the carrier leaves before the author's gateway counts as stalled. The case failed in 1 of 6 runs.
