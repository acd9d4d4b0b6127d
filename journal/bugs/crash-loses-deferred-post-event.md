# crash_loses_deferred_post_event

**Found by** a model that tested the product through its API.

**Symptom.** After a crash, a resumed stream never sent a deferred `post` event.

**Cause.** The stream passed the post before the deferral was committed.

**Fix.** A read that depends on an uncommitted value takes a barrier. `PostStream` and `Device::call` deliver its output
after that.

**Cost.** Such a batch waits for one commit, and on a full disk until there is space.

**Test.** `tests/cases/events/crash_loses_deferred_post_event.py`.
