# A revocation discards read marks

**Found by** a model that tested real processes.

**Symptom.** After a lost phone was revoked, the posts that had been read on it were unread again.

**Cause.** The marks had arrived before their posts, and only a later use of the marker would have resolved them. A revocation
discarded all pending heads, because the revoked key may have invented them.

**Fix.** A revocation moves them to a record of their own, which is not shared. The device looks them up as the log grows, and
shares each that it finds. Keeping them pending was rejected: 1,024 invented heads would displace real ones in every later
message. Discarding them once the feed is current would lose the marks of posts that no relay has yet.

**Test.** `revocation_discards_read_marks`, and
`marks_that_arrive_before_their_posts_survive_a_revocation_and_reach_the_other_devices`.

**Cost.** A new value, `held-read-heads/1/`. Invented heads stay there, at most 1,024 a feed, and are looked up at each commit
of that feed.
