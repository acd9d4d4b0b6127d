# incomplete_post_misreads_erased_body

**Found by** the test for `repair_skips_posts_without_key_proof`.

**Symptom.** `doctor --repair` signed a deleted post that named a lost one again, and then its deletion.

**Cause.** An incomplete post took `is_detached` from its log entry, and its payload from the entry's present state. After an erasure it
decoded the body's digest as the body, so it could not hash to its ID either.

**Fix.** The flag comes from the payload.

**Test.** `a_repair_signs_posts_with_a_lost_key_proof_again_once_and_in_order` signed 7 posts instead of 5.
