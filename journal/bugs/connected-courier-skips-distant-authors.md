# A connected member carried no receipts for distant authors

**Found by** a model that read the courier's code, and then ran 8 daemons of which one had an uplink.

**Symptom.** Two of seven members' posts were uploaded, but not saved within 10 s.

**Cause.** A device with a relay asked for receipts only after a direct peer had reported an unsaved post of its own. Posts that the peer
passed on caused no request.

**Fix.** It asks whenever it commits posts from a peer that does not advertise a relay.

**Test.** `a_connected_courier_saves_posts_that_reach_it_through_another_member`.

**Cost.** One request for receipts after each such commit, with one in flight at a time.
