# a_device_in_the_background_that_is_shed_during_its_outage_converges

**Found by** the city's run on 40 relays, and by `partition_collapses_loaded_fleet`.

**Symptom.** After a partition, a few devices in the background got no posts for 110 s. Shorter runs ended with `emulated_missing_delivery`. No post was lost.

**Cause.** At the start of a partition, a relay's probes are overdue, so it calls its network slow and resets the connections of some devices. A reset is sent
once, and the partition dropped it. The device noticed only the missing heartbeat.

**Fix.** Only connections in the foreground are reset. The others get the request to leave, or a starved relay's orderly close, which TCP retransmits. The virtual network now loses a reset on a cut link.

**Test.** The one in the title.

**Cost.** A device in the background leaves a relay with a slow network only once that request has arrived.

**A wrong guess.** The same run ended with 1,343 subscriptions that were not current, which looked like a hang. It had 26,000 `Resync`s a second, of 50 ms each,
and the benchmark took one sample, which explains that number but was not traced. It now waits for those, and fails for a device that has not been current for 10 s.
