# One file blocked all carried receipts of its feed

**Found by** a model that tested a local network without an uplink.

**Symptom.** A member posted a file, and another a text. A third regained the uplink and uploaded both, but the text never became saved.

**Cause.** The courier asked only for the feed's heads, and kept only receipts that cover causal pasts. It lacked the file, so the
relays did too. They then sign for named posts alone, and not at all for a head with that file.

**Fix.** After such an answer, or none, the courier names the newest 1,024 posts that lack two carried receipts. Devices store and pass
on receipts of that coverage, and drop those that others make redundant. Each request includes the log's last block of 64 entries, so a
stream of single posts leaves a few receipts for each block instead of for each post.

**Rejected.** Naming all 1,024 posts each time sends 32 KB for each relay to each member for each post. Authors could name their own
unsaved posts, but a courier who is away would then need two trips.

**Test.** The case of this name, and `a_courier_without_a_file_brings_back_the_receipts_of_the_other_posts`.

**Cost.** While the relays lack the file, a new channel between members carries up to 4,096 post IDs of 32 bytes. Older posts than the
newest 1,024 wait for their author's own connection. Devices of earlier releases drop these receipts.
