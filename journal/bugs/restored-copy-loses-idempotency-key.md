# restored_copy_loses_idempotency_key

**Found by** a model that read the [second copy](../second-copy.md) for a way to publish a post twice, and then tried it.

**Symptom.** A device's log is truncated within the commit of an unsaved post. The post returns from `copies` under its ID. A retry with its
`Idempotency-Key` then gets a new post, and all members have the text twice.

**Cause.** The key's record is a value in the post's commit, and had no other copy before the next flush of the index.

**Fix.** The store copies each such value to `copies` with the post, in the same sync, and zeroes the copy after that flush. A start that finds
damage puts the absent values again. A start also copies the unflushed ones that a crash left without a copy.

**Rejected.** Making the record an item of the post's copy. That ends when the post is saved, and a saved post returns from the relays, so the
retry would still have published it twice.

**Cost.** About 200 bytes in `copies` for each request with a key, for up to 4 MiB of log.

**Tests.** `tests/cases/damage/restored_copy_loses_idempotency_key.py`, and `a_copied_value_survives_the_loss_of_the_log_and_its_copy_ends_with_a_flush`.
