# revoked_key_carries_own_grant

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** A revoked key brought its person's grant in a direct sync, and read a later post from a member with healthy relays.

**Cause.** The channel was open before the peer had a role. The grant started the [key check](unlisted-feed-gets-no-key-revocation.md),
which held only incoming frames and new channels.

**Fix.** While the check is pending, the open channels have the reader `UnconfirmedKey`, and serve no feed. Closing them instead would
exceed a direct sync's 16 reopenings.

**Cost.** The public feeds of that connection wait for the check too.

**Test.** `a_peer_that_uploads_its_own_grants_is_served_only_if_its_key_is_live`, which failed before the fix.
