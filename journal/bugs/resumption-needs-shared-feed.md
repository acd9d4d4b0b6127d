# resumption_needs_shared_feed

**Found by** a model that tested the fixes of conversations and approvals.

**Symptom.** A message in a closed conversation was saved without a request, if its sender followed no shared feed.

**Cause.** The request was dropped silently.

**Fix.** The post fails with `conversation_ended`.

**Test.** The case of this name.
