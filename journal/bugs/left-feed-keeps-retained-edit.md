# left_feed_keeps_retained_edit

**Found by** a model that tested the page's fixes. It is a regression of 213ffff.

**Symptom.** A post with an unsent edit is deleted on another device, and the person leaves the feed. The edit stayed in local storage for ever.

**Cause.** The page asked who had deleted the post before it compared the time. That call fails once the feed is deleted.

**Fix.** It compares the time first.

**Test.** `tests/cases/erasure/left_feed_keeps_retained_edit.py`.
