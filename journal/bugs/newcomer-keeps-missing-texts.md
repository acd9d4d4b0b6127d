# newcomer_keeps_missing_texts

**Found by** a model that tested the fixes of LAN delivery.

**Symptom.** In an outage, a newcomer joined through an admin who had evicted the feed's texts. Their author then started on the same LAN. The texts were still `missing` after 30 s in 14 of 20 runs.

**Cause.** By reading, the author lacked the newcomer's grant, and declined its channel. The search took that for the author's answer, and closed the channel that would have brought the grant.

**Fix.** A declined channel stays until the peer has committed its upload. A decline is no answer: the neighbor is asked again with a backoff.

**Test.** `tests/cases/local-network/newcomer_keeps_missing_texts.py`.
