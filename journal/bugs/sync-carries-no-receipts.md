# sync_carries_no_receipts

**Found by** a model that tested the local network.

**Symptom.** A carrier ran `tangle sync` on a slow uplink, and brought back no receipts for its neighbors' posts.

**Cause.** The device requests those once a feed is synced, which is when the command ended.

**Fix.** The command waits for the first two requests of each carried feed, for at most 15 s in all.

**Cost.** Where the relays cannot sign two receipts for a carried feed, each `sync` takes up to 6 s longer for it.

**Test.** `a_courier_reports_its_fetch_of_receipts_until_it_has_them_or_gives_up` covers the condition that the command waits for. The race
of the command itself has no test in CI.
