# newcomer_keeps_missing_texts

**Open.** No fix has been attempted.

**Found by** a model that tested the fixes of LAN delivery.

**Symptom.** In an outage, a newcomer joins through an admin who has unfollowed the feed and evicted its texts, and shows them as `missing`. Their author then starts on the same LAN. They were still missing after 30 s in 14 of 20 runs. New posts arrive. `tangle sync PEER_TICKET` with the author, or the uplink's return, fills them at once. An existing member gets them in 2 s.

**Cause.** Not established. A guess: the author refuses the newcomer's first channel because it lacks the grant. Once the heads are equal, nothing requests the bodies from it again, and the tree parent, the admin, has none.

**Earlier versions.** No regression: before d9991a61 the newcomer got no posts at all.

**Test.** `tests/cases/local-network/newcomer_keeps_missing_texts.py`, a racy expected failure.
