# A returning roster preceded its log

- **Found by:** An existing test, once devices kept their gateways for longer.
- **Symptom:** Three relays had lost their disks and roster 2, and had started a log under roster 1. Just after the fourth relay returned, a device with roster 2 was current without a saved post.
- **Cause:** The roster arrives first, and ends the device's distrust. For a few round trips the three still answered by their own log.
- **Fix:** Reads wait for a roster that a peer has announced, and then for the logs of the relays that it adds, unless the local log has ordered it.
- **Wrong guess:** That the operator's own roster could wait too. A relay that it adds may be silent, which held every read for 3 s.
- **Test:** `no_read_is_current_between_the_return_of_a_lost_roster_and_that_of_its_log` in `crates/tangle-relay/tests/fleet/lost_rosters.rs`.
- **Limit:** If the added relay is unreachable again by then, the three cannot tell the roster from a new addition. Relays on new machines start such a log only after the operator's `network status`, from a directory that lacks roster 2 too.
