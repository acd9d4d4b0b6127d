# unblock_fails_on_other_device

**Found by** a model that tested the clients.

**Symptom.** `block --undo` failed on a device that never had the conversation, and the sender was never heard again.

**Cause.** The search for the conversations read the name of each unfollowed feed, which failed without a stored name.

**Fix.** A name can be read for any stored feed, and a conversation that the device lacks is found by its request.

**Test.** The case of this name.
