# erase_keeps_drafts

**Found by** a model that tested the page.

**Symptom.** An erased browser kept drafts, queued posts and their files.

**Cause.** The erasure covered only the device's store.

**Fix.** The page deletes them first.

**Test.** `tests/cases/page/erase_keeps_drafts.py`, and "an erasure deletes a draft and its file" in
`tests/clients/browser-setup.test.js`.

**Cost.** None.
