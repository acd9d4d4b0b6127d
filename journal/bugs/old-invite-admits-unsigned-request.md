# old_invite_admits_unsigned_request

**Found by** a model that reviewed the fix of [upgrade_ignores_pending_join](upgrade-ignores-pending-join.md).

**Symptom.** A holder of a code from version 0.1 got the role for an identity whose keys they lacked.

**Cause.** No device signs a request of version 0.1, and the issuing device granted those. A forged request and an honest one have the same bytes.

**Rejected.** Taking only the requests from before the upgrade. A mailbox does not report when a message arrived.

**Fix.** The device only lists their identities, and an admin confirms one by a grant by name. An upgraded newcomer repeats the request with a signature.

**Tests.** `an_old_invite_admits_no_unsigned_request`, the former expected failure, and `tests/cases/upgrades/upgrade_ignores_pending_join.py`.
