# `network homes` used an outdated roster

**Found by** a model that tested the operator's tools.

**Symptom.** On a second copy of the network directory, the command named a removed relay.

**Cause.** It was the only command that did not ask the relays for a newer roster.

**Fix.** It asks, unless `--offline` is given, and says so if no relay answers. The test harness passes `--offline`, so that a fault
run neither waits for a paused relay nor hands out a roster.

**Test.** The case `homes_uses_outdated_roster`.

**Cost.** Up to 4 s while a relay hangs.
