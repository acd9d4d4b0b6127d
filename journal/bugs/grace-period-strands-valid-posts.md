# grace_period_strands_valid_posts

**Found by** a model that tested the documented limits on real processes.

**Symptom.** A removed member's laptop uploaded one post of the member's offline phone. When the phone connected after
the grace period, its other valid posts were refused for ever, and so were their descendants.

**Cause.** A period belonged to a post's author, whoever uploaded the post.

**Fix.** A period belongs to the uploader's key, and covers the posts of all keys that can no longer write. A connection
that is neither a member's nor such a key's passes none of them on. The simulator's check follows this rule, and no
longer excuses a device's own posts after its own period.

**Also fixed.** After the period, a home meant to leave out the refused posts of other people without a refusal, but
passed them to the store. Any outsider's connection could thus upload a thief's posts.

**Cost.** A follower without a role can no longer carry a removed member's posts to the relays.

**Test.** `tests/cases/keys/grace_period_strands_valid_posts.py`, and two tests in
`crates/tangle-device/tests/device/grace_periods.rs`.
