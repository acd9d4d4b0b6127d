# direct_sync_omits_unfollowed_key_notice

**Found by** a model that tested the local network.

**Symptom.** Without a relay, members got no key notice or own post of an unfollowed or left feed, and went on serving a revoked key. Its
invites stayed unanswered (`lan_omits_posts_of_unfollowed_feeds`).

**Cause.** Peers were offered only followed feeds.

**Fix.** `update_temporary_feeds` adds the feeds with unsaved posts or open invites. The device also downloads them meanwhile.

**Test.** The first three tests of `outages`.
