# approval_escalates_after_last_use

**Found by** a model that tested the fixes of conversations and approvals.

**Symptom.** An approval without a role gave `admin` once the reader invite's last use was spent.

**Cause.** The default role came from the invites that were open at the decision.

**Fix.** It comes from all that have not expired.

**Test.** The case of this name.

**Cost.** An invite that expires between the listing and the approval still raises the default. `--role` avoids that.
