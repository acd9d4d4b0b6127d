# An upload stalled when its UDP flow was dropped

**Found by** a model that tested the core.

**Symptom.** If a firewall dropped the flow after the relay had moved its output to TCP, posts were saved after 16 to 28 s.

**Cause.** Retransmissions counted as sent bytes, and so as progress. The relay's heartbeats on TCP hid the silence, and the
next connection started on QUIC again.

**Fix.** Only bytes that the stream accepts count as sent. Output on QUIC that gets no answer makes the connection silent, and
pauses QUIC before the replacement is dialed.

**Test.** The case of this name.

**Cost.** After a relay falls silent during the start of a connection, the next one takes a round trip more.
