# stopped_device_shows_up_to_date

**Found by** a model that used the page as a new user would.

**Symptom.** The footer said "Up to date" while the daemon was stopped.

**Cause.** Only a successful refresh wrote it.

**Fix.** A refresh that fails, or takes 10 s, writes "Not answering".

**Test.** "a page and its drafts outlast restarts" in `tests/clients/drafts.test.js`.
