# purge_removes_feed_preview

**Found by** a model that tested the previous fixes.

**Symptom.** After a purge of many posts, the list of feeds had no preview for that feed.

**Cause.** The search for the last post ended after 64 messages, whereas a page skips 50,000.

**Fix.** It skips as many as a page, and keeps its result until the feed changes.

**Test.** The case of this name.
