# An undo waited for its whole timeout

**Found by** a model that examined the documented limits.

**Symptom.** `delete --undo` took 2 s without a network, and 30 s in the background with the relays down.

**Cause.** Waiters run after a change, and the commit that ended the awaited work counted as none. The shorter timeout without
relays only hid that.

**Fix.** The device remembers which transfers a caller has seen in progress, and counts the end of each as a change. The shorter
timeout is deleted.

**Test.** The case of this name.

**Cost.** None while nobody waits.
