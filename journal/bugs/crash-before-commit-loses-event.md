# crash_before_commit_loses_event

**Found by** a model that read the code of earlier fixes.

**Symptom.** A page showed a post as `missing` or `awaiting_key`, and a crash right after it lost the event of the text
or key.

**Cause.** The page was answered before the commit of the late arrival or of the wait for the key.

**Fix.** The barrier of [crash_loses_deferred_post_event](crash-loses-deferred-post-event.md).

**Cost.** Such a page waits for one commit. While writes fail it is answered at once, and a crash before they recover
can still lose the event.

**Test.** `crash_after_a_read_in_a_gap_keeps_the_key_event`. The window of a late text has no test of its own.
