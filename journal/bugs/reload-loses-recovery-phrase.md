# reload_loses_recovery_phrase

**Found by** a model that used the page as a new user would.

**Symptom.** A reload while the 24 words were shown left an identity that could not be recovered.

**Cause.** The identity was stored first.

**Fix.** The worker keeps a `PendingIdentity` until the person confirms the words. Storing the words meanwhile was
rejected, since a browser does not erase what it deletes.

**Test.** "a reload while the words are shown" in `tests/clients/browser-setup.test.js`.
