# page_storage_keeps_deleted_post

**Found by** a model that tested the clients.

**Symptom.** After a post's deletion, Chromium's profile had its text in `Sessions` and in the log of local storage, and its file in
the log of IndexedDB.

**Cause.** The browser saves form fields for session restore. LevelDB keeps removed values until a compaction, which a page cannot request.

**Fix.** The input has `autocomplete="off"`, which ends the copy in `Sessions`. [Drafts are files](../draft-storage.md), and reach local
storage only from a closing tab.

**Tried and undone.** Files and the snapshot of the drafts moved to the origin's private file system, which has no log. Local storage
had only ciphertext, with a new ChaCha20 key for each write, from a one-way chain. Only the snapshot had keys, and none of a sent
draft. That passed the test, except in an insecure context, but it [lost unsent posts](encrypted-drafts-lose-queued-posts.md),
which is worse. Another attempt must keep an unsent text readable from local storage alone, or from storage that is as durable.

**Rejected.** Web Crypto, and a file for each key: both are asynchronous, whereas a draft must be stored before its tab closes.

**Test.** `tests/cases/page/page_storage_keeps_deleted_post.py`.
