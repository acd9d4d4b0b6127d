# silent_relays_delay_commands

**Found by** a model that tested the clients.

**Symptom.** With relays that did not answer, `feed grant` and `feed invite` took 10.8 s.

**Cause.** They waited to catch up for as long as a relay was expected, and a pending attempt counts as expected until it
times out.

**Fix.** An operation stops waiting to catch up once no relay has completed a handshake for 3 s. The wait for a revocation's
receipts is unchanged.

**Cost.** On a link whose handshake takes over 3 s, such an operation acts on what the device has, as it does offline.

**Test.** `tests/cases/transfers/silent_relays_delay_commands.py`.
