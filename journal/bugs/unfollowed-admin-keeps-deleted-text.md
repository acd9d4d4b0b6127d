# unfollowed_admin_keeps_deleted_text

**Found by** a model that tested the fixes of joins.

**Promise.** ERASE-2: a deleted text leaves members' disks within a minute. docs/guide/attachments.md: an unfollow frees the feed's texts.

**Symptom.** One request to join makes an admin who has unfollowed the feed download all of its new texts, even if another admin answers. They are not evicted: 3.76 MB under a budget of 100 kB. The sync ends after 10 s, so later deletions never arrive. 62 s after a deletion the text is on disk, and `GET /v1/posts/{id}` returns it. Every run.

**Cause.** `Invites::flush` (`crates/tangle-device/src/node/invite/mod.rs`) syncs the feed through `look_up_identity`, with its bodies. The unfollow's sweep has ended by then, and only `handle_following_change` or a restart puts the feed back in `Eviction::changed_feeds`. The budget evicts only from followed feeds. An unfollow with a pending request (`invite/departures.rs`) also keeps all texts, and gets deletions only until the invite expires.

**Earlier versions.** A regression of 3a33e09: the build before it passes, because it does not sync the feed. The journal of `unfollower_keeps_deleted_text` names the same cost for key notices. Not run on 7edd28b.

**Fix.** When the temporary sync of an unfollowed feed ends, its sweep goes on over the new entries. That covers key notices too.

**Test.** `tests/cases/erasure/unfollowed_admin_keeps_deleted_text.py`.

**Cost.** The texts are still downloaded before they are evicted.

## A second trigger: an outage

**Found by** a model that tested the fixes of LAN delivery. A regression of d9991a61.

**Symptom.** In an outage, an admin with an open invite downloads the unfollowed feed's new texts from peers. After the relay's return it neither evicts them nor gets their deletions, until a restart.

**Cause.** Nothing resumed the sweep when the feed left `FeedList::temporary_feeds`.

**Fix.** That now calls `update_subscription`, and so does a later commit from a channel, which can outlast it.

**Test.** `an_admin_evicts_the_texts_of_an_unfollowed_feed_that_peers_sent_during_an_outage`. It fails without the first call. No test needs the second one.
