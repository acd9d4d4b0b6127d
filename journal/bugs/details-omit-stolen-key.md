# details_omit_stolen_key

**Found by** a model that used the page as a new user would.

**Symptom.** Details had no warning for what a stolen device wrote or edited before its revocation.

**Cause.** An explanation named only concurrent revocations.

**Fix.** It has `has_revoked_key`, for the post's key and that of its present text.

**Test.** "every member's details warn" in `tests/clients/theft.test.js`.
