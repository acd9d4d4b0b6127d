# A courier of format 2 brings back receipts for only 1,024 posts

**Found by** a model that tested conversions on real processes.

**Symptom.** 1,976 of 3,000 carried posts stayed unsaved for their author, although the relays had them.

**Cause.** A receipt of format 2 covers only the posts that it names, and a courier named the feed's 1,024 newest.

**Fix.** The author reports its first and last unsaved post. The courier requests receipts for that range block by block, keeps
them in the feed's rows, and sends them to a peer that reports such a range. A receipt for a whole span would be smaller, but
needs a new request on two hops, a new signature domain, and a walk of the chain on the home. It was not built.

**Test.** `tests/cases/conversion/format_2_courier_confirms_only_newest_posts.py`, and
`one_trip_of_a_courier_saves_a_long_backlog_of_format_2`.

**Cost.** About 64 bytes on the courier's disk for each such post, until the feed is deleted. A crash can lose the
newest rows, which costs one more trip. A courier that never meets the
author still carries 1,024.
