# frozen_tab_blocks_send_queue

**Found by** a model that tested the page.

**Symptom.** A tab that was frozen while it sent a post kept all others from sending in that feed.

**Cause.** It kept its Web Lock. The locks of the event stream, of files and of downloads had the same fault.

**Fix.** A tab gives up all locks and lock requests when it is frozen, and repeats the aborted tasks when it resumes.

**Test.** `tests/cases/page/frozen_tab_blocks_send_queue.py`.

**Cost.** A download starts again after a freeze. A browser that suspends a tab without a `freeze` event is not covered.

**Rejected.** Sending without a lock is safe, but every tab would upload every file.
