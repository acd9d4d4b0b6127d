# lost_revocation_waits_behind_quota

**Found by** the simulator, seeds 9702047 and 9703403 at 8dab55d.

**Symptom.** Both homes that had confirmed a removal were wiped. Its author's quota was full, so the removal did not return to the homes.

**Cause.** Only an unconfirmed revocation got the upload that passes the quotas.

**Fix.** Each refusal by a quota starts such an upload for the device's last revocation in that tangle.

**Cost.** A pass over the tangle's control posts for each refusal, and one more reconciliation if it finds an own revocation.

**Test.** `a_confirmed_removal_that_the_homes_have_lost_passes_the_quota_again`.

**Rejected.** Starting the delivery again. A refused channel does not show what the home has, so that would warn of removals that are in effect.
