# unfollow_after_backlog_causes_request

**Found by** a model that tested the previous fixes.

**Symptom.** Unfollowing a conversation of format 2 after a long download brought a request for it, although no message was new.

**Cause.** The closure dismissed each key's message with the highest log index. A download of format 2 starts with the newest page,
so that was an old message.

**Fix.** In format 2, a key's last message is its last in display order, which is the same on both people's devices.

**Test.** The case of this name.

**Cost.** A sort of one person's messages for each check. A closure during a download also covers the older messages that have yet
to arrive.
