# read_during_eviction_misses_texts

**Found by** `converted_feed_cannot_fetch_evicted_texts.py`, which failed in some runs.

**Promise.** ATT-4: evicted texts return on a read.

**Symptom.** A page that was read right after an eviction had 201 of 601 texts `missing`, online. It showed in 1 of 10 runs on 5e1c89f8.

**Cause.** The store refuses bytes for an entry while it is zeroing the earlier copy. That closed the channel as refused, which also ended the read's wait.

**Fix.** A device's channel keeps the answer, and stores it when the erasure has ended.

**Test.** `a_text_that_is_read_while_its_eviction_is_being_erased_arrives_without_a_refusal`.

**Cost.** The channel's later messages wait for that erasure.
