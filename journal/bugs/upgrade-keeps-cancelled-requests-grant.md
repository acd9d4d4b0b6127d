# upgrade_keeps_cancelled_requests_grant

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** A person who had left became a writer. Either an upgraded device had replaced a request of the earlier release, or an admin of that
release had answered a migrated invite.

**Cause.** Both are regressions of the [stored request keys](expired-cancellation-removes-rejoined-member.md). They lacked the replaced
request's key. And the invite's ID was computed only from an announcement among the grant's parents.

**Fix.** After such a replacement, any invite's grant counts until the expiry. The grant's signer is also tried as the invite's issuer.

**Tests.** `leaving_gives_up_the_grant_for_a_replaced_request_of_an_earlier_release` and
`leaving_gives_up_a_grant_that_does_not_link_its_announcement`, which failed before the fix.
