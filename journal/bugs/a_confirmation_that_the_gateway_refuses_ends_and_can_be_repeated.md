# a_confirmation_that_the_gateway_refuses_ends_and_can_be_repeated

**Found by** a model that reviewed the probes of a device in the background.

**Symptom.** After a refused probe, the session kept the timeouts of the foreground without its heartbeats, and ended 3 s later.

**Cause.** A gateway answers no probe that exceeds a rate limit, or that comes from an unknown key. The device waited for that answer all the same.

**Fix.** A refusal ends the probe without confirming the gateway, and a session with an unknown key sends none.

**Test.** The one in the title.

**Cost.** None.
