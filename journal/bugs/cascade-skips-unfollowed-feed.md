# cascade_skips_unfollowed_feed

**Found by** two models, which tested the clients and the bodies of posts.

**Symptom.** A stolen laptop made someone an admin of a feed and unfollowed it. `device revoke --cascade` reported
success and no added member, and the `feed revoke` that the status then advised failed.

**Cause.** The cascade caught up only on followed feeds, and chose its members once. Removals and feed prefixes required
a followed feed.

**Fix.** A cascade syncs the unfollowed feeds, removes members as their grants arrive, and builds its report at the end.
It includes a left feed if a revoked key left it. It no longer waits for any feed before it signs the `revoke_key`,
unless it revokes its own device. `feed revoke` works in an unfollowed feed. Both commands fail if a cascade leaves an
added member.

**Cost.** The unfollowed feeds are synced for a minute.

**Test.** `tests/cases/cascades/cascade_skips_unfollowed_feed.py`, and
`a_cascade_reports_and_removes_the_additions_to_an_unfollowed_feed_after_a_plain_revocation_too`.
