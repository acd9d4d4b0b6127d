# erased_drafts_return

**Found by** a model that reviewed the fix of [browser_kill_loses_queued_post](browser-kill-loses-queued-post.md).

**Symptom.** When local storage reverts after the erasure of a browser's device, as in a crash, the drafts are back.

**Cause.** The erasure deleted the snapshot, so nothing was newer than the reverted records.

**Fix.** It writes an empty snapshot, whose revision is the time of the erasure.

**Test.** "erased drafts do not return when a crash reverts local storage" in `tests/clients/draft-storage.test.js`.
