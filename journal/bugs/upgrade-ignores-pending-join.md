# upgrade_ignores_pending_join

**Found by** a model that tested the operator's tools.

**Symptom.** A request that waited at the relays during the upgrade from 0.1.1 got no answer.

**Cause.** Version 0.1 used another mailbox and another message format.

**Fix.** The device that issued an invite under version 0.1 also watches its old mailbox, and decides those requests by
the same rules.

**Test.** `tests/cases/upgrades/upgrade_ignores_pending_join.py`.

**Cost.** As under version 0.1, no device signs such a request, so a holder of the old code can name any identity
([old_invite_admits_unsigned_request](old-invite-admits-unsigned-request.md)). A refusal reaches the newcomer only after their upgrade.
