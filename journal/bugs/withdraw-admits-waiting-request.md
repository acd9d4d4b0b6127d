# withdraw_admits_waiting_request

**Found by** a model that tested the clients.

**Symptom.** Without a daemon, `feed withdraw` admitted the stranger whose request was waiting, and then printed
"Withdrew the invite."

**Cause.** The command caught up first, and the issuing device answers as soon as it has.

**Fix.** A withdrawal is signed before the device catches up, unless it lacks the invite or the role. `feed invites` and
`feed withdraw` start their device offline, disable its answers, and only then connect. The waiting person gets the
reason from the notice at the relays.

**Rejected.** Signing first alone leaves a race between the command and the connection, and `feed invites`, which gives
the ID, would admit the stranger instead.

**Test.** `tests/cases/joins/withdraw_admits_waiting_request.py`.
