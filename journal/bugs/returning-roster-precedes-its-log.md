# A returning roster preceded its log

- **Found by:** An existing test, once devices kept their gateways for longer.
- **Symptom:** Three relays had lost their disks and roster 2, and had started a log under roster 1. Just after the fourth relay returned, a device with roster 2 was current without a saved post.
- **Cause:** The roster arrives first, and ends the device's distrust. For a few round trips the three still answered by their own log.
- **Fix:** Reads wait for a roster that a peer has announced, and then for the logs of the relays that it adds, unless the local log has ordered it.
- **Wrong guess:** That the operator's own roster could wait too. A relay that it adds may be silent, which held every read for 3 s.
- **Test:** `no_read_is_current_between_the_return_of_a_lost_roster_and_that_of_its_log` in `crates/tangle-relay/tests/fleet/lost_rosters.rs`.
- **Second symptom:** The wait ended once the fourth relay was unreachable again, and the three took the roster for a new addition.
- **Second fix:** The sender's views travel in the roster's frame, so the three join the real log with it. A mark on the roster would have needed its own storage, forwarding and remedy, which the log has already. The test is `no_read_is_current_if_the_relay_that_returns_a_lost_roster_fails_at_once`.
- **Limit:** A roster from the operator, or from a relay without a log, carries no views. Relays on new machines start their own log only after the operator's `network status`, from a directory that lacks roster 2 too. The test is `a_roster_that_returns_without_views_hides_a_post_until_a_relay_with_its_log_returns`.
- **Open:** That limit is forced only while no device has shown roster 2. A gateway that has reported it as lost could know better, but adopts it like a new one. The expected failure is `a_roster_that_a_device_has_reported_as_lost_hides_no_post`.
