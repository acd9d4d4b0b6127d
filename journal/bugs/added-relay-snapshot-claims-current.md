# added_relay_snapshot_claims_current

**Found by** a model that tested the stored witness report of [an added relay](absence-and-second-fault-block-currentness.md).

**Symptom.** An added relay's machine is copied before its store is complete. The relay saves posts with the absent home while the others
are down, and the snapshot is restored. The feeds were current without those posts.

**Cause.** The relay stored a witness's report of its addition, and the snapshot brought it back after all witnesses had stopped.

**Fix.** That change is undone: a report counts only while its witness is connected.

**Cost.** If all witnesses restart before the added relay is complete, its feeds with the absent relay wait for that one again. The stored
report had avoided 12 of 235 stalls in 1,000 seeds.

**Tests.** `a_snapshot_of_an_added_relay_keeps_no_witness_report`. `an_added_relay_catches_up_after_all_of_its_witnesses_have_restarted`
is now expected to fail.
