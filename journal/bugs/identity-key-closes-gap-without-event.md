# identity_key_closes_gap_without_event

**Found by** a model that tested the product through its API.

**Symptom.** A gap that closed through a new identity epoch sent no `key` event.

**Cause.** The event had the sequence number of the post with the envelope, which streams had passed long before.

**Fix.** That post gets a late arrival when it opens an epoch, and the late arrival is the event.

**Cost.** The event follows one commit after the key.

**Test.** `tests/cases/events/identity_key_closes_gap_without_event.py`.
