# keep_retains_deleted_texts

**Found by** a model that tested the page.

**Symptom.** After "Keep", the texts that a revoked device had deleted were retained without a time limit, and the page
no longer showed that.

**Cause.** The button only hid the banner in that browser.

**Fix.** If the changes include a deletion or removal, it asks, and then calls `POST /v1/confirmations`.

**Test.** "keeping a revoked device's deletion confirms it" in `tests/clients/theft.test.js`.

**Cost.** None.
