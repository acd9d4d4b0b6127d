# app_post_lifts_closure

**Found by** a model that tested the fixes of conversations and approvals.

**Symptom.** After a post by an app in an unfollowed conversation, the other person's messages caused no request.

**Cause.** Any message lifted a closure, but an app cannot write the follow that goes with that.

**Fix.** Only a live device's message lifts it.

**Test.** The case of this name.
