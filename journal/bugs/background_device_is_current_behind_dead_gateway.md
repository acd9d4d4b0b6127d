# background_device_is_current_behind_dead_gateway

**Found by** a model that tested the core. The documents had it as a limit.

**Symptom.** A device in the background claimed `is_current` for up to 120 s behind a frozen gateway, and until its turn behind one that had lost its channels.

**Cause.** It hears a heartbeat only every 105 s, and reported the flag all the same.

**Fix.** A request for the flag first probes the gateway, unless that has answered within 5 s. The probe has the timeouts of the foreground, and the gateway
sends its withheld `Resync`s before the answer.

Heartbeats every 10 s would take six times the budget of packets. A flag that expires would nearly always be false, and break the programs that wait for it.

**Cost.** Such a request takes a round trip, or 3 s behind a dead gateway. An app that polls keeps the radio awake.

**What it left.** A device whose status nobody reads gets a post late after an outage of its link, since TCP's retransmissions back off. The case
`background_device_converges_late_after_outage` now passes only because it reads the feed's status. [Another fix](unpolled_background_device_converges_late.md) covers that.

**Tests.** The case, `a_status_request_ends_is_current_behind_a_dead_gateway` and `a_status_request_confirms_a_live_gateway_at_most_once_in_5_s`.
