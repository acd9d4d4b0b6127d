# One flipped bit deleted most of a large feed

**Found by** a model that injected disk faults into real devices and relays.

**Symptom.** After one flipped bit in the 11th post of a 78 MB feed, a device showed 10 of 1,311 posts and had deleted 191.
A relay with the only copy kept 10 for good.

**Cause.** A repair truncated the log at any damaged record, even a corrected one, and inserted the later posts again from
memory. Past 64 MiB it dropped the oldest, which are the ancestors of all others.

**Fix.** A corrected record whose posts verify is overwritten in place, so the log is not truncated and no post is kept in memory.
After damage that cannot be corrected, the repair keeps every later post.

**Tests.** `one_damaged_byte_is_corrected_in_place_and_no_post_is_written_again`, `a_repair_keeps_all_intact_posts_past_the_held_limit`
and the case `flipped_bit_discards_large_feed`, also with `--relay`.

**Cost.** The repair of a lost post needs memory for all later posts, and writes them in one frame. Past 2 GiB it fails and leaves
the tangle damaged, where it used to fetch the posts again. That limit has no test. Ending it needs a log entry that can lack its
signature, so that a refetched post can be put back without a truncation.
