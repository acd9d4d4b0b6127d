# refused_edit_blocks_queue

**Found by** a model that used the page as a new user would.

**Symptom.** A refused post held up all later ones, and a deleted text stayed in local storage.

**Cause.** The queue stopped at any error.

**Fix.** A refused post steps out of the queue with its reason, and can be sent again, edited or discarded. Each refresh
drops the edits of deleted and removed posts.

**Test.** "a refused post blocks no other" in `tests/clients/drafts.test.js`.
