# slow_handshake_delays_failover

**Found by** a model that tested the core under partitions.

**Symptom.** After one handshake of 4.8 s, a device kept a hung gateway for over 10 s, at any later time in that session.

**Cause.** All timeouts grew with the handshake's duration, which was never measured again.

**Fix.** While the round trip counts as over 500 ms, the device times an empty `HomesRequest` at once and then every 10 s.
The result can only shorten the timeouts. Relays of earlier releases answer it too.

**Cost.** One small request and answer every 10 s on such links, in the foreground only.

**Test.** `tests/cases/transfers/slow_handshake_delays_failover.py`, and `a_slow_handshake_does_not_delay_a_later_failover` in
`tangle-device`.
