# reply_goes_to_unfollowed_conversation

**Found by** a model that tested the clients.

**Symptom.** Replies were saved in a conversation that the recipient had unfollowed, without a request.

**Cause.** An unfollow was invisible to the sender, and counted as the answer to every request for that conversation.

**Fix.** Writing follows the conversation again. An unfollow signs a closure, and a message that the closure has not
seen causes a request ([conversations](../conversations.md)).

**Test.** The case of this name, and `an_unfollowed_conversation_is_requested_again_only_for_a_new_message`.

**Cost.** The other person learns of an unfollow.
