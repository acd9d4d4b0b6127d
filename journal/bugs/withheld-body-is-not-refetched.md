# withheld_body_is_not_refetched

**Found by** the simulator, seeds 10007473, 10011671, 10020440 and 10026553 at 4971431.

**Symptom.** A device was current, and lacked a text or a file that its home had, until its next channel.

**Cause.** A relay that starts withholds the members-only posts that it receives until it has the revocations. On a new disk those are all
posts. It answered a request for their bodies or parts as if it lacked them, and said nothing at the release. It also delayed `is_current`
only for a device that lacked a header.

**Fix.** A channel with withheld entries does not report `is_current`. The release causes another `Synced`, after which every device,
also one of the earlier release, asks for all that it lacks.

**Cost.** After a relay's start, a device that has all headers is current only once the feed is released.

**Wrong guess.** That the new home had not fetched the bodies yet.

**Test.** `a_body_that_a_starting_relay_withholds_delays_currentness_and_arrives_after_the_release`.
