# revocation_report_lists_other_device

**Found by** a model that tested the page.

**Symptom.** The report of one revoked device listed the kept edit of another, and **Undo them** reverted it.

**Cause.** The dialog showed the changes of all of the person's revoked keys.

**Fix.** It shows those of the keys that were revoked in it.

**Test.** "a revocation's report offers only that device's changes" in `tests/clients/theft.test.js`.

**Cost.** None.
