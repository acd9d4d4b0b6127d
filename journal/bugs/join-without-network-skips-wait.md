# join_without_network_skips_wait

**Found by** a model that tested the clients.

**Symptom.** Without a relay network, a join returned `pending` after 0.03 s although an admin was running.

**Cause.** The command waited through `RelayWait`, which ends at once if no relay is expected.

**Fix.** Without a network it polls for the answer for the documented 5.5 s.

**Test.** `tests/cases/joins/join_without_network_skips_wait.py`.
