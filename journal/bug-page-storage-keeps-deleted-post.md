# page_storage_keeps_deleted_post

**Found by** a model that tested the clients.

**Symptom.** After a post's deletion, Chromium's profile had its text in `Sessions` and in the log of local storage, and its file in
the log of IndexedDB.

**Cause.** The browser saves form fields for session restore. LevelDB keeps removed values until a compaction, which a page cannot request.

**Fix.** Partial: the input has `autocomplete="off"`, which ends the copy in `Sessions`. The copies in the logs remain.

**Not tried.** Encrypting each draft with a key of its own, in a file of the origin's private file system, which can be deleted.
That and Web Crypto are asynchronous and need a secure context, whereas a draft must be stored before its tab closes.

**Test.** `tests/cases/page_storage_keeps_deleted_post.py` is expected to fail for the logs, and fails the run for any other copy.
