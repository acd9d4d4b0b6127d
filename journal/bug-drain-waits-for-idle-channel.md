# drain_waits_for_idle_channel (open)

**Found by** the simulator, in one run whose seed was not recorded. A drained relay still had an idle channel after 20 s, and
`remove-relay` waits for that.

**Cause.** Not traced.

**Failed attempt.** 54 drains on virtual fleets of four and five relays left no channel after 15 s. They followed plain use, two
stopped relays, a partition, an added relay or a new disk, with a follower of stored and unknown feeds. So there is no test.
