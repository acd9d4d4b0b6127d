# queued_edit_overwrites_later_edit

**Found by** a model that tested the page.

**Symptom.** A tab closed before an edit's response. The next page load sent it again, which reverted a later edit.

**Cause.** Only new posts had an idempotency key.

**Fix.** `PATCH /v1/posts/{id}` takes `Idempotency-Key`, which is committed with the edit, and the page sends it.

**Test.** `tests/cases/page/queued_edit_overwrites_later_edit.py`.

**Cost.** An edit takes one of the 100,000 remembered keys.
