# open_photo_outlives_deletion

**Found by** a model that used the page as a new user would.

**Symptom.** An open photo stayed after its post was deleted.

**Cause.** The dialog never read the post again.

**Fix.** It does at each refresh, and closes.

**Test.** "an open photo closes" in `tests/clients/reading.test.js`.
