# reader_stays_on_cut_off_gateway

**Found by** a model that cut four of nine relays from the others, while the devices reached all.

**Symptom.** A reader on the smaller side got no post of feeds whose homes it could reach, for as long as the cut lasted.

**Cause.** A device asks its gateway for advice only while none of its feeds is current, and a gateway sent its devices away only if it
reached at most a tenth of the fleet.

**Fix.** A gateway that has been in a leaderless minority for 4 s asks each device with a stale feed to try three silent relays, at the
rate of shedding. The gateway knows those feeds from its own links, so devices of earlier releases move too, and no message is new.

The plan was to move a device only to a gateway that serves strictly more of its feeds. There is none: a feed with two homes on the
smaller side is current only there. Comparing the counts would leave about a sixth of the devices with 25 feeds on the smaller side,
where they miss the others' posts. So all meet on the larger one.

**Cost.** Such a device loses currentness of the feeds with two homes on the smaller side. A probe that overlaps the healing moves its device needlessly.

**Test.** The case, and `only_devices_with_a_stale_feed_leave_the_smaller_side_of_a_partition`.
