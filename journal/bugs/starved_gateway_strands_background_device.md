# starved_gateway_strands_background_device

**Found by** a model that tested the exclusion of starved relays.

**Symptom.** A device in the background got no posts for two minutes, if its link was down while its gateway was starved.

**Cause.** A starved relay reset all its connections, and [a reset can be lost](a_device_in_the_background_that_is_shed_during_its_outage_converges.md).

**Fix.** It closes those in the background in order, which TCP retransmits.

**Test.** The case of this name.

**Cost.** Such a connection stays for up to 2 s longer.
