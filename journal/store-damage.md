# Damage: what one bad record may cost

## Problem

Entries name their parents and proofs by log index. A damaged record took its IDs with it, so its direct children could
not be rebuilt. If those were a device's unsaved posts, they and all later ones were gone. An `EIO` counted as damage too.

## Options for the children

| Option | Bytes a post with one parent | Verdict |
| --- | --- | --- |
| Full IDs, key and identity in each entry | 160 | Breaks the limit of 200 bytes beyond the body. Not built. |
| The same for own posts only | 160 on the author | A migration or a repair would have to know which posts are own. Not built. |
| Take the IDs from the graph's pages | 0 | New and small tangles have no pages, and the newest posts matter most. Not built. |
| Two bytes of each referenced ID | 6, and less in a pack | Chosen. The child's own ID confirms the match, so a collision only costs a hash. |

## One head, a hundred posts

Hints were not enough: compaction merges a parent and its children under one head checksum, so one flipped bit took them
all. The simulator's device damage showed it. A checksum for each entry would cost 4 bytes and need a way to find the next
entry. CRC-32 can locate one damaged byte for no bytes at all, and IDs and signatures check the result. Wider damage to a head still
costs that record: two adjacent bad bytes took 100 unsaved posts that had been written one by one. Compaction therefore
does not merge the records in the outbox's range. Posts that were committed together still shared a head.

A record with own posts now carries a second copy of its head (b849f54). Only those posts may exist nowhere else, so
relays and received posts pay nothing. One record for each own post would also have confined the damage, but would
still lose a post whose body is intact.

A destroyed root cannot be signed again, since its ID is the feed's. An unsaved root therefore has a copy outside the log.

[The second copy](second-copy.md) has since replaced the head copies, the root copies and the unmerged records.

## The last commit

Wider damage to a killed device's last commit looked like a torn write, and cost the whole commit. Keeping its intact posts
would break atomicity after a real torn write: an idempotency key could name a lost post. A device now writes an empty frame
after each commit's sync, without another sync. The price is one more dirty block for each commit. A failed write could destroy that
frame, after which damage to the commit before it again looked torn (simulator seed 6019664). The frame is now written again.

## Event numbers

Returning posts keep their arrival numbers, so a stream that has passed them repeats nothing. A stream that had not
reached them would skip them for ever, so passing a missing post forfeits its number. Another client may then see it twice,
which is the lesser fault.
