# block_deletes_history

**Found by** a model that used the page.

**Symptom.** A block removed the conversation from the blocker's devices for good. The blocked person's messages were
shown as saved, and nothing said that the conversation had ended.

**Cause.** The blocker left the feed, which deletes it and gives up the right to read it. The page did not look at the
other role.

**Fix.** A block only closes and unfollows. A feed has `has_ended`, which the page shows. A post fails with
`conversation_ended` if the other person has no role.

**Test.** "a member writes from the member list" in `tests/clients/messages.test.js`.

**Cost.** A blocked sender on 5e1c89f8 does not see the end. An unblock shows what was written meanwhile.
