# unpolled_background_device_converges_late

**Found by** a model that tested the core.

**Symptom.** After an outage of 30 s, a device in the background got a post 20 s late, unless an app asked for its status.

**Cause.** The device sends nothing, so it depends on the gateway's next retransmission. TCP doubles that delay for up to 120 s.

**Fix.** The listener sets `TCP_RTO_MAX_MS` to 6 s, which its connections inherit. The kernel would then give them up after 66 s, while the device still relies on
them, so `TCP_USER_TIMEOUT` is 120 s.

A probe by the gateway cannot leave while a retransmission is due. Linear timeouts for thin streams end after six attempts. Heartbeats of the device would take
six times its budget of packets.

**Tests.** The case of this name, and `an_accepted_connection_has_the_bound_if_the_kernel_knows_it`.

**Cost.** A vanished device gets 24 retransmissions instead of 12. The option needs Linux 6.15, and no library has it yet, so a macro of `nix` defines it.
