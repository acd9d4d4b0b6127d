# revoked_key_closes_conversation

**Found by** a model that tested the fixes of conversations and approvals.

**Symptom.** A revoked key's late unfollow made the other person see the conversation as ended.

**Cause.** Labelled closures counted.

**Fix.** They no longer end it. They still cause a request.

**Test.** The case of this name.
