# silent_followers_block_restore_receipts

**Found by** a model that ran a random load with faults.

**Symptom.** A restore with a lost edit stayed unsaved for 29 s or more while two removed members' devices were silent, and `tangle sync` blamed the relays.

**Cause.** A home signed no receipt for headers while any channel of the feed had an open request, and it asks removed members too.

**Fix.** The [claims](restore-counts-as-saved-early.md) of that receipt now decide whether it counts, so the wait only avoids useless
receipts. It skips a channel whose oldest request has had no answer for 1 s.

**Test.** `silent_former_members_do_not_block_the_receipts_of_a_restore_with_a_lost_edit`.
