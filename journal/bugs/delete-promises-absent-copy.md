# delete_promises_absent_copy

**Found by** a model that used the page as a new user would.

**Symptom.** The dialog promised a restore of a post that no relay had.

**Cause.** It had one text for all posts.

**Fix.** A post without a receipt gets a warning that no copy will remain. A post without its text shows no delivery
state.

**Test.** "deleting a post that no relay has" in `tests/clients/drafts.test.js`.
