# dial_backoff_delays_reconnection

**Found by** a model that tested the devices' new backoff.

**Symptom.** After an outage of 28 relays, devices needed up to 21 s to find the first two that returned. 5e1c89f8 needs 8 s.

**Cause.** All addresses shared one backoff of 0.5 to 1 s, also after a machine at which nothing listens.

**Fix.** Such a failure costs no relay anything, and says nothing about the others. The 1 s then applies to each address, and the next one is
tried within 300 ms. It no longer shortens the backoff that an overloaded relay has caused.

**Tests.** The case of this name, and `gateway_backs_off_with_jitter_after_every_kind_of_failed_attempt`.

**Cost.** While all machines refuse, a device in the foreground makes 4.4 attempts a second instead of 1.3.
