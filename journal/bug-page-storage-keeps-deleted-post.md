# page_storage_keeps_deleted_post

**Found by** a model that tested the clients.

**Symptom.** After a post's deletion, Chromium's profile had its text in `Sessions` and in the log of local storage, and its file in
the log of IndexedDB.

**Cause.** The browser saves form fields for session restore. LevelDB keeps removed values until a compaction, which a page cannot request.

**Fix.** The input has `autocomplete="off"`, which ends the copy in `Sessions`. Files and the snapshot of the drafts are in the origin's
private file system, which has no log. Local storage has only ciphertext, with a new key for each write. The keys come from a one-way
chain, so every tab derives them synchronously. The snapshot has the chain's state and the keys of the present records only.

**Rejected.** Web Crypto, and a file for each key: both are asynchronous, whereas a draft must be stored before its tab closes.

**Cost.** A worker for each tab, and up to two disk syncs for a keystroke instead of one. Ciphertext takes a third more of local
storage, and four characters for a Chinese one. An open tab of 7edd28b cannot read the records.

**Tests.** `tests/cases/page_storage_keeps_deleted_post.py` and `tests/clients/draft-storage.test.js`. The tests that searched
local storage for a text now search the decrypted records too.

**Open.** `insecure_page_keeps_deleted_post`. An insecure context has no private file system, so its keys and files are in IndexedDB.
