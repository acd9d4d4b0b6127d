# revoked_key_lifts_closure

**Found by** a model that tested the fixes of conversations and recoveries.

**Symptom.** After a thief's post in an unfollowed conversation, the other person's messages caused no request.

**Cause.** Its message lifted the closure, while its follow was ignored.

**Fix.** [Only a live device](app-post-lifts-closure.md) lifts a closure.

**Test.** The case of this name.
