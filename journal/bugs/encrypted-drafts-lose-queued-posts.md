# encrypted_drafts_lose_queued_posts

**Found by** a model that tested a fix of [page_storage_keeps_deleted_post](page-storage-keeps-deleted-post.md). No release had that fix.

**Symptoms.**

- `eviction_loses_queued_post`: on a nearly full disk, Chromium evicted the origin's private file system and kept local storage.
  Drafts and queued posts were neither sent nor offered.
- `unreadable_snapshot_overwrites_draft`: on a full disk the input was empty, and the first keystroke overwrote the stored draft.
- `frozen_tab_blocks_snapshots`: a frozen tab's worker kept the exclusive handle of a snapshot file. No tab could write a snapshot,
  so a kill of the browser lost a queued post.
- `resumed_tab_erases_draft_keys`: a resumed tab's worker emptied the only snapshot without the lock, and so erased all keys.
- `upgrade_drops_queued_file`: files that the previous page had stored in IndexedDB were neither read nor deleted.

**Cause.** The records and their only keys were in two stores that fail independently. Unlike a Web Lock, a file handle was not
released when its tab froze.

**Fix.** The encryption is undone. Local storage has plain records again, and IndexedDB has the snapshot and the files.

**Rejected.** A copy of the keys in a cookie: the browser sends it to every port of the host. `navigator.storage.persist()`:
the browser may refuse it.

**Cost.** `page_storage_keeps_deleted_post` is open again.

**Tests.** "a queued post and a draft are kept when all but local storage is evicted", and "unreadable", in
`tests/clients/draft-storage.test.js`. The other three have no test; the worker and the file storage that caused them are removed.
