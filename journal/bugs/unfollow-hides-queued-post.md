# unfollow_hides_queued_post

**Found by** a model that tested the page.

**Symptom.** A queued post of a feed that was unfollowed meanwhile was refused, and appeared nowhere.

**Cause.** Only the feed's own composer showed its queue.

**Fix.** A banner shows each refused post of a feed that is not followed, with Copy and Discard.

**Test.** "a queued post is still offered after its feed is unfollowed" in `tests/clients/drafts.test.js`.

**Cost.** None.
