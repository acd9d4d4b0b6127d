# browser_kill_loses_queued_post

**Found by** a model that tested the clients.

**Symptom.** A browser that was killed 20 s after Send, while the daemon was down, came back without the queued post, and with 5 of
the draft's 20 words.

**Cause.** Both were only in local storage, which Chromium flushes about once a minute after its first commit.

**Fix.** Each change also writes a snapshot of all drafts and queued posts to IndexedDB, with strict durability. A starting page
restores it if its revision is newer than that of local storage. Local storage stays, because a closing tab can abort a transaction.

**Test.** `tests/cases/page/browser_kill_loses_queued_post.py`.

**Failed attempt.** Reading a request's result when its transaction completes. Chromium delivers a large value later, so no other
tab could send a file of 2 MB.

**Cost.** Up to one disk sync for each keystroke and each tab that has written. The log of IndexedDB now has the text too
(page_storage_keeps_deleted_post).
