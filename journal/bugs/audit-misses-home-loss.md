# A connected author was not told that its homes were lost

**Found by** a model that traced a known failure with seven relays.

**Symptom.** The three homes of an unfollowed feed got empty disks. The connected author did not upload its saved post again.

**Cause.** The gateway sends `ReceiptsOutdated` while it reroutes a session, and skipped each session whose authenticator was intact.

**Fix.** It also visits the sessions that have asked a lost relay for receipts.

**Test.** The case `audit_misses_home_loss`.

**Cost.** Each of those devices audits its unfollowed feeds when such a relay is lost, as was intended.
