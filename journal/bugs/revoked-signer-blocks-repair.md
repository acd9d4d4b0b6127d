# revoked_signer_blocks_repair

**Found by** a model that tested `doctor --repair`.

**Symptom.** Every repair fails at a stranded post of a revoked app, or in a feed without a role. All later posts and feeds stay unsaved.

**Cause.** `repost_feed` and `repair_posts` returned at the first error.

**Fix.** A revoked app's post is discarded and listed in `lost_actions`. A feed without the role keeps its held posts, because the role can
return, and its error is returned after the other feeds.

**Rejected.** Signing the app's post with the device's key would publish a revoked app's text as the person's own.

**Tests.** The case of this name.
