# a_roster_that_a_device_has_reported_as_lost_hides_no_post

**Found by** a model that reviewed the fixes for lost rosters.

**Symptom.** Three relays lost their disks and the roster that had added a fourth, which was down. A device showed them that roster. When the operator
gave it to them again, feeds were current without the posts of the fourth relay.

**Cause.** The gateway kept the device's roster only for the status. The relays took its return for a new addition.

**Fix.** A gateway that has lacked a device's roster for 2 s under one leader sends it to that leader. If the leader lacks it too, the log has not
ordered it. All relays then store the keys of its added relays, and call nothing current under a roster that lists one of them, until the log has heard from it.

The gateway cannot decide alone. It may only have missed the roster, and would then stop all reads until a newly added relay has started. A majority of
answers is not enough either, since the voters learn a roster before the others.

**Test.** The test above, `every_relay_remembers_a_reported_roster_until_its_added_relay_returns_or_is_removed`, and
`a_gateway_that_has_missed_an_addition_does_not_wait_for_the_added_relay`.

**Cost.** Two repair messages, which 5e1c89f8 ignores, and one stored value.

**Not covered.** A roster that returns within 2 s of the device's report, or while the log has no leader.
