# receipt_requests_fill_narrow_link

**Symptom.** With 500 feeds at 10 kB/s, a key's revocation ended unconfirmed although all of its notices were saved.

**Cause.** The outbox paced its repeated receipt requests only above 256 unsaved tangles. With 181, they took 11.6 kB each second. The send queue grew
to 165 kB, and the revocation's requests for the homes waited behind it for longer than the confirmation's timeout.

**Wrong guess.** That repeated answers filled the other direction.

**Fix.** While the send queue is full, the requests of more than 32 tangles are paced.

**Test.** `a_key_revocation_on_a_narrow_link_keeps_its_gateway_and_outlasts_its_failure`.
