# tabs_overwrite_drafts

**Found by** a model that used the page as a new user would.

**Symptom.** One tab erased another's draft and queued post.

**Cause.** Each tab cached one record with both, and wrote it back whole. Only the tab that queued a post sent it.

**Fix.** Nothing is cached, and each queued post has its own storage key. Any tab sends the queue of every feed, under a
Web Lock and with the stored idempotency keys.

**Test.** "tabs share a draft" in `tests/clients/drafts.test.js`.
