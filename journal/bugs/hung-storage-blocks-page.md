# hung_storage_blocks_page

**Found by** a model that reviewed the fix of [browser_kill_loses_queued_post](browser-kill-loses-queued-post.md).

**Symptom.** While the browser's storage did not answer, the daemon's page showed no feed.

**Cause.** Each refresh awaited the snapshot of the drafts.

**Fix.** After 10 s the page is shown without them. The input says why and stays disabled, since typing would overwrite the stored draft.

**Test.** "while the browser's storage hangs, the page shows posts and keeps the draft" in `tests/clients/draft-storage.test.js`.
