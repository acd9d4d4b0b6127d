# refused_join_reports_unreachable_relays

**Found by** a model that tested the clients.

**Symptom.** A join on a network with `allowed_identities` said that no relay was reachable, and advised a new invite.

**Cause.** The join's status had only the last connection error, which a refusal also sets.

**Fix.** It has `relay_refusal` for a refusal, and `relay_error` only otherwise.

**Test.** `tests/cases/joins/refused_join_reports_unreachable_relays.py`.
