# unlisted_feed_gets_no_key_revocation

**Found by** a model that tested the clients, with real processes. It is still open, and no fix was built.

**Symptom.** A person had a role in a feed that only their stolen laptop had followed, without a relay. After a confirmed
`device revoke --cascade`, a connected member still served the laptop in direct syncs. It read new posts, and added an admin.

**Cause.** A member learns of a key's revocation only from a link in the feed, or from that person's devices. The revoking device does not
know the feed.

**Options.**

| Option | What it lacks |
| --- | --- |
| A member fetches a peer's identity log from the relays when the peer connects | The first sync still gets everything, unless each handshake waits for that. A connection that stays open needs a lasting channel for each peer |
| Relays tell the revoking device where its person has roles | They have no such index, and it needs a new request to every relay |

The first, with the wait, is the likely fix.

**Test.** The Rust test of this name is an expected failure.
