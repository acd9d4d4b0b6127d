# later_request_hides_conversation

**Found by** a model that tested the clients.

**Symptom.** Two devices of a sender created two conversations. The recipient saw one request, and never got the saved
messages of the other.

**Cause.** The inbox kept only the latest request of each sender, before it looked at the answers.

**Fix.** It keeps one request for each conversation, and lists the latest open one. An answer covers all open ones of
that sender.

**Test.** The case of this name, and `every_message_reaches_a_recipient_who_accepts_all_requests`.
