# evicted_edit_drops_reply

**Found by** two models, which tested texts and keys, and situations from public bug reports.

**Symptom.** An edited reply had `reply_to: null` once its original text was evicted.

**Cause.** `reply_to` is in the original body, and a read fetched only posts in the state `missing`.

**Fix.** A read also fetches the evicted originals of edited and hidden posts.

**Cost.** A page with such a post takes one more call to the node. Offline, `reply_to` is still null.

**Test.** `tests/cases/storage/evicted_edit_drops_reply.py`.
