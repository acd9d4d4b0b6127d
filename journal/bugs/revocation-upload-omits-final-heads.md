# revocation_upload_omits_final_heads

**Found by** the simulator, seed 11005495 at 4971431.

**Symptom.** A member was removed and granted again. Their key notice did not reach the homes while a quota held up that grant.

**Cause.** A home takes posts from a removed member only on a channel that has named the device's final heads. The second channel, which
carries a revocation past a quota, never named them.

**Fix.** That channel names the heads once a home has asked for them, and the feed and the identity log are synced. A parked read no longer skips a turn with a warning.

**Failed attempt.** Naming them when the device has no role. In the seed it has one, which the home lacks.

**Test.** `a_key_notice_passes_a_full_quota_that_holds_up_its_authors_new_grant`.
