# drain_waits_for_idle_channel

**Found by** the simulator, seed 11035100 at 4971431. A drained relay still had an idle channel after 20 s, and `remove-relay` waits for that.

**Cause.** An upload makes a home open channels to its substitutes while it verifies the posts. These had a bad signature, so the copy stayed
empty. An empty copy has no targets, so the roster change did not visit it, and its channel stayed until the idle timeout of 30 s.

**Fix.** A roster change also visits each tangle with a replica that is not a home.

**Failed attempt.** 54 drains on virtual fleets left no channel, since none followed an invalid upload.

**Test.** `a_home_closes_its_channel_of_an_empty_tangle_to_a_draining_substitute`.
