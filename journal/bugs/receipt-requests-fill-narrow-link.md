# receipt_requests_fill_narrow_link

**Symptom.** With 500 feeds at 10 kB/s, a key's revocation ended unconfirmed although all of its notices were saved.

**Cause.** The outbox paced its repeated receipt requests only above 256 unsaved tangles. With 181, they took 11.6 kB each second. The send queue grew
to 165 kB, and the revocation's requests for the homes waited behind it for longer than the confirmation's timeout.

**Wrong guess.** That repeated answers filled the other direction.

**Fix.** While the send queue is full, the requests of more than 32 tangles are paced.

**Test.** `a_key_revocation_on_a_narrow_link_keeps_its_gateway_and_outlasts_its_failure`.

## A new post behind the paced requests

With 300 feeds uploading at 200 kB/s, a new post's receipts followed its upload after 1.9 s: its request waited for its turn among the repeats. The end of
a tangle's upload now sends its request at once, ahead of the send queue; behind that it still took 1.4 s. Doing so at the commit instead would let a post in each of 1,000 feeds fill the queue again.
The test is `a_new_posts_receipt_request_passes_the_repeated_ones_of_other_feeds`.
