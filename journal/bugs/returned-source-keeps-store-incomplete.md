# returned_source_keeps_store_incomplete

**Found by** the simulator, seeds 10020436 and 11031090 at 4971431.

**Symptom.** A new disk stayed incomplete with all relays connected, so `network status` did not pass.

**Cause.** A relay that loses a source of content also distrusts the inventory of any relay that it lost in the 3 s before. That included one which had
returned and sent a new inventory. Only a further claim would have ended the distrust, and none came.

**Fix.** An inventory of the present connection keeps counting once its content is fetched.

**Test.** `a_new_disk_becomes_complete_after_two_sources_restart_in_turn`.
