# block_leaves_app_in_conversation

**Found by** a model that tested the previous fixes.

**Symptom.** An app with its own data directory kept reading and answering a conversation that its person had blocked.

**Cause.** A block had become an unfollow, and an app cannot read the feed list.

**Fix.** The device signs a record in the identity log, sealed to the apps of that conversation, which then stop following it. A
follow resumes them. The closure could not carry this: an app may post after a plain unfollow, the other person can read the
closure, and an app that had stopped syncing would miss the unblock.

**Test.** The case of this name, and `a_block_suspends_the_conversation_in_an_app_until_the_unblock`.

**Cost.** One identity post for each unfollow and follow of a conversation that has an app. The app keeps its keys, so only its
revocation stops a modified one.
