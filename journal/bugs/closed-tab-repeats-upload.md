# closed_tab_repeats_upload

**Found by** a model that used the page as a new user would.

**Symptom.** A post with a file was doubled or lost its file when its tab closed.

**Cause.** Such posts bypassed the queue, so the files and the idempotency key were only in memory.

**Fix.** They use the queue, with their files in IndexedDB. A file that was not stored in time refuses its post by name.

**Test.** "a post with a file is published once" in `tests/clients/drafts.test.js`.

**Cost.** The browser holds a copy of each file until it is sent.
