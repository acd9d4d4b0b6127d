# repair_waits_for_missed_wakeup

**Found by** a model that tested the fix of [first_repair_signs_no_posts](first-repair-signs-no-posts.md), which caused it.

**Symptom.** `doctor --repair` took its whole timeout of 60 s in 24 of 180 runs on a small damaged store.

**Cause.** The log check reported a tangle that the store had just repaired. The second repair found nothing, and so emitted no event.

**Fix.** The node wakes its callers when no repair is pending any more, as it does at the end of an erasure. That covers a refused repair too.

**Test.** The case of this name, which repairs 60 copies.
