# resumed_tab_repeats_refused_post

**Found by** a model that tested the page.

**Symptom.** A tab was frozen before it had stored a file. Another tab refused the post, and the person sent it anew.
The first tab resumed, and published the discarded one too.

**Cause.** The sender went on without its lock, with the record that it had read before the freeze.

**Fix.** Just before the request, it checks that it still has the lock, and that the record is still queued without a
refusal.

**Test.** `tests/cases/page/resumed_tab_repeats_refused_post.py`.

**Cost.** None.
