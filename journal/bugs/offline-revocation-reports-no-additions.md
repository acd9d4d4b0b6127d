# offline_revocation_reports_no_additions

**Found by** a model that used the page as a new user would.

**Symptom.** An offline revocation reported that the device had added nobody, and never offered Undo.

**Cause.** The report was one answer from before the device had caught up.

**Fix.** It says what is not known yet, asks again after the delivery, and can be reopened. A banner offers Undo for
each revoked key with changes in effect.

**Test.** The first two tests of `tests/clients/theft.test.js`.

**Cost.** For a person with a revoked device, the page searches the changes at most every 5 s while feeds change.
