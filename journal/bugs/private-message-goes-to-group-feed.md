# private_message_goes_to_group_feed

**Found by** a model that tested the clients.

**Symptom.** `tangle message` posted in a feed that a third person read.

**Cause.** It returned a requested feed before any of its posts had arrived. And any user could give a feed the name
prefix of a conversation.

**Fix.** The call downloads a requested feed first, and uses it only if it has two members. Otherwise it starts another.
Names that users choose are escaped in the stored first name.

**Test.** The case of this name, `a_requested_feed_takes_no_message_before_its_members_are_known` and
`no_name_that_a_user_chooses_makes_a_conversation`.

**Cost.** Answering a request offline starts a second conversation, where the post failed before.
