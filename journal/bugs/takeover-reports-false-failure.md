# takeover_reports_false_failure

**Found by** a model that used the page as a new user would.

**Symptom.** A takeover showed a failure, also for a published post.

**Cause.** It rejects the open calls, and the page reported each.

**Fix.** The page repeats an idempotent call on the new worker, and the queue keeps a post until it gets an answer.

**Test.** "posts that are being sent during a takeover" in `tests/clients/browser-tabs.test.js`.
