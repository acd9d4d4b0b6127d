# A connection never moved to TCP

**Found by** a model that reviewed the code.

**Symptom.** 16 of 40 connections stayed on QUIC. Behind a NAT, a background device then missed posts while it was current.

**Cause.** The relay registered the join token when the handshake was confirmed. The TCP join could overtake that confirmation,
and was closed.

**Fix.** The relay registers the token before it sends the answer from which the device derives it. A connection also stays on
QUIC if TCP is blocked, or if an older relay closes the join, so a device on QUIC sends a heartbeat at least every 20 s.

**Failed attempt.** Registering alone left the handshake stuck if the confirmation was lost: the relay had used up what it may
send to an unvalidated address. The join now validates the address.

**Test.** The case of this name, `join_that_overtakes_the_confirmation_moves_the_connection_to_tcp` and
`client_that_stays_on_quic_refreshes_its_flow_despite_a_long_keepalive_interval`.

**Cost.** A background device whose TCP cannot join sends a heartbeat every 20 s instead of every 300 s.
