# unlisted_feed_gets_no_key_revocation

**Found by** a model that tested the clients, with real processes.

**Symptom.** A person had a role in a feed that only their stolen laptop had followed, without a relay. After a confirmed
`device revoke --cascade`, a connected member still served the laptop in direct syncs. It read new posts, and added an admin.

**Cause.** A member learned of a key's revocation only from a link in the feed, or from that person's devices. The revoking device does not
know the feed.

**Fix.** Before a member's first channel, a device fetches that person's identity log from its gateway, and keeps receiving it until the
connection ends. The channel uploads nothing. Probes and strangers cause no lookup, so they still leave nothing on disk.

**Cost.** One round trip to the relay for each connection, and up to 4 s while the gateway hangs. The gateway learns who syncs with whom.
A member whose gateway does not answer in time serves the key until it does, like one who is [cut off](partitioned-peer-serves-revoked-key.md).

**Failed attempt.** With the wait alone, a new device downloaded 4,102 posts' worth of bytes from the relays beside a nearby member, and the
test allows 2,500. It now pauses a long download during the check, and takes 1,914.

**Tests.** `tests/device/unlisted_feeds.rs`. Variant 1 of its first test is the former expected failure.

## cascade_misses_unlisted_feed

Only the person's own devices can post a key notice or run a cascade, and they did not know the feed.

**Fix.** Each relay indexes its feeds by the people who have acted there as admins. A device that revokes another asks all relays, 13 times over two months.

| Rejected | Objection |
| --- | --- |
| An index of all members | A relay's share has about 850,000 memberships, and values are in memory. Only an admin can add a member |
| An index of the admin grants | A stranger could make a person's devices download any number of feeds, by granting that role |
| An entry in the feed list for each feed found | A device that cannot read all earlier entries would unfollow a feed on every device |

**Tests.** The Rust test of this name, which failed before the fix, and `a_strangers_grant_makes_no_device_download_a_feed`.

## unlisted_writer_gets_no_label

In an unlisted feed where the person was only a writer, the key's posts got no label, and `undo` missed them. A public feed that the thief had
created was missed too.

**Fix.** The index has all authors. The wrong guess was that this needs an index on disk, keyed by identity. Only a revocation causes requests,
so a scan is fast enough, and a list for each feed needs no key for each author. The sizes are computed for a relay's share in which all 850,000 members have posted.

| Option | Size | Result |
| --- | --- | --- |
| A value for each author and feed, as for the admins | About 170 MB of memory | Over the budget |
| Rows on disk, by identity | None | The store's rows belong to one tangle each, and a crash may undo them |
| An entry only for posts that a member passes on | Small | It misses a changed program, which uploads its posts itself |
| 4 bytes for each author, confirmed in the graph | 5 MB | Each request opens cold graphs, and its answer has to wait for them |
| 8 bytes for each author, in chunks of 128 | 8 MB | Chosen |

A key's first post counts as unprocessed in its own commit, like a control post, so a crash before the index's commit loses no author.

**Tests.** The Rust test of this name, which was the expected failure, and `a_thiefs_own_public_feed_gets_a_key_notice`.
