# offline_edited_reply_lacks_target

**Found by** a model that tested storage budgets.

**Symptom.** Offline, an edited reply whose original was evicted looked like a complete post that is no reply.

**Cause.** `reply_to` is in the original body, and the edit replaced the state `missing`.

**Fix.** Such a post has `is_original_missing` in the API and the library. The page and the text of `log` do not show it.

**Rejected.** The state `missing` would hide a text that the device has. Keeping the original fails if the edit follows the eviction.

**Test.** `tests/cases/storage/evicted_edit_drops_reply.py`.
