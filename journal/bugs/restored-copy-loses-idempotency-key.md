# restored_copy_loses_idempotency_key (open)

**Found by** a model that read the [second copy](../second-copy.md) for a way to publish a post twice, and then tried it.

**Symptom.** A device's log is truncated within the commit of an unsaved post. The post returns from `copies` under its ID. A retry with its
`Idempotency-Key` then gets a new post, and all members have the text twice. A zeroed sector in the last commit did the same once. A flipped
bit did not, nor a zeroed sector within a long text.

**Likely cause.** The key's `ResultRecord` is a value in the post's commit. A copy has only the header, the body and the parts, so the repair
restores the post without that value. The order of the writes rules this out for a crash, but not for damage.

**What a fix needs.** The copy must carry the key's record, and the repair must commit both. No fix was attempted.

**Test.** `tests/cases/damage/restored_copy_loses_idempotency_key.py`.
