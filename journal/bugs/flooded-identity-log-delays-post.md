# flooded_identity_log_delays_post

**Found by** the simulator, seed 11420745 at 31b5169, and again by seed 13018560 at 5972cb8.

**Symptom.** At 50 kbit/s, the first post after a member's removal was not saved within 60 s.

**Cause.** That post needs a new epoch, whose announcement linked all that the device had of the members' identity logs. A stolen key had
added a megabyte to one of those, and its device was a direct peer of the author's. The upload of that takes about three minutes.

**Wrong guess.** The log's size alone does not suffice. If the relays have it already, the post is saved within 10 s.

**Fix.** Of a log with over 16 KiB that the feed lacks, a key post links only the past of the revocations, and of the usable epoch if that adds
little. Nothing else in a log can exclude a key, and a key that is left out requests its envelope.

**Limit.** A revocation that follows the flood is linked with all of it. Without it the epoch would be sealed to the revoked key. Leaving out that
member's envelope instead would make the parts differ from those that every release rebuilds from the post's past.

**Tests.** `flooded_identity_log_delays_post` is the former expected failure. `a_rotation_links_a_members_revocation_beside_or_after_a_flood` has the limit.
