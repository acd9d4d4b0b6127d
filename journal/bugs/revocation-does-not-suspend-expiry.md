# A timely revocation did not save a thief's deletions

**Found by** a model that tested deletions and restores. On 14 relays, a thief deleted posts and left the feeds, or their owner removed
the victim. The victim recovered within a second, yet most texts were gone after the retention period.

**Cause.** A person without a role cannot post a `key_notice`, so the feed never learns of the revocation. The expiry then consulted the
identity log in the relay's own store, and only that log's three homes have it. With three relays, as in most tests, that always worked.

**Fix.** Before it erases, a relay tests the signer and the keys that added it against the network's filter of revoked keys. On a match,
or while its filter is incomplete, it fetches the identity log and lets that decide. The filter alone would not do: it matches some live
keys, whose deletions would then never expire.

**Tests.** The case `revocation_does_not_suspend_expiry`, also with `--removal`,
`a_revocation_suspends_the_expiry_on_homes_without_the_identity_log_and_on_their_new_disks` and
`a_live_key_that_matches_the_filter_of_revoked_keys_suspends_nothing`.

**Cost.** A matching signer's deletions are erased late while that identity log cannot become current; the relay tries again at each
hourly check. A stored period has one more state. As before, a running relay that is cut off from the revocation for the rest of the
period erases its copy, but it now gets that back from another home.
