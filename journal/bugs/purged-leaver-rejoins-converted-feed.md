# purged_leaver_rejoins_converted_feed

**Found by** a model that tested the previous fixes.

**Symptom.** A spammer who had left a converted feed, and was then purged, rejoined with an invite from before the purge.

**Cause.** The removal of a person without a role in the successor is only in the predecessor, and an invite read only the
successor. It cannot always be copied, since a `revoke` names only people with a grant.

**Fix.** An invite also reads the predecessor's removals that have no copy. It has seen those in the past of the conversion, or of
a post that its key signed there no later than the invite. The issuing device signs such a post with each invite.

**Test.** The case of this name.

**Cost.** One empty post in the predecessor for each invite.
