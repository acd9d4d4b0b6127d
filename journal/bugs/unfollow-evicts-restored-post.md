# unfollow_evicts_restored_post

**Found by** a model that tested devices.

**Promise.** ERASE-5, ATT-4, SAVE-6.

**Symptom.** A device restored a post offline from the only copy, and unfollowed or left the feed. On connecting it evicted the text before the upload, and called the post saved.

**Cause.** The eviction spared only the entries that the device had signed. A home that lacks the restore still bans the post, and signs for it without its bytes. The audit also counted receipts for headers.

**Fix.** An entry of a restored message is evictable only once receipts cover the whole log up to its restore, on any device. Receipts for headers confirm no eviction. A restored text that is missing again counts as unsaved. See [own-copies.md](../own-copies.md).

**Test.** `tests/cases/devices/unfollow_evicts_restored_post.py`, `an_unfollow_evicts_no_restored_text_before_the_homes_have_it`, and the workload `own-copies`.

**Cost.** A restored text stays on the disk while the homes lack any body of its feed.
