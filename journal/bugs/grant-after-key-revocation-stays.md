# grant_after_key_revocation_stays

**Found by** a model that tested the documented limits.

**Symptom.** After an offline `device revoke --cascade`, the stolen key added an admin, who added a reader. Both kept
their roles.

**Cause.** A key notice waits until the feed is current, so those grants were in its past and did not lapse. The cascade
had ended with the command.

**Fix.** The device stores its cascades, and applies them to every grant that it receives, with ordinary `revoke` posts.
No verdict changes. The search stops at an admin whom the person cannot remove; otherwise everyone whom that admin adds
later would be removed.

**Cost.** Only the device that ran the command does this, and an accomplice can read until that device connects. After a
cascade, an admin's device visits a feed's control posts whenever it receives grants there. Honest late grants of such a
key are removed too.

**Test.** `tests/cases/keys/grant_after_key_revocation_stays.py`, and
`an_offline_cascade_removes_later_grants_after_a_restart_and_spares_a_new_grant`.
