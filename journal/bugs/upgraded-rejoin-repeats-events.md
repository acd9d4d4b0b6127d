# upgraded_rejoin_repeats_events

**Found by** a model that tested the fix of [rejoin_skips_post_events](rejoin-skips-post-events.md), which caused it.

**Symptom.** A client has read a feed's events on 7edd28b. After the upgrade the person leaves and joins again, and another client
reads first. The first client then gets every `post` event again.

**Cause.** That release recorded no progress of the streams, so its events counted as unread.

**Fix.** The first start records the store's last sequence number, and events up to it count as read.

**Cost.** A post from before the upgrade that no client had read can come as `post_update` after such a rejoin.

**Test.** `a_rejoin_repeats_no_post_event_that_an_earlier_release_has_sent`.
