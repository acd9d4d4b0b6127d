# concurrent_unfollow_cancels_deletion

**Found by** a model that tested the clients.

**Symptom.** A device left a feed while another unfollowed it, and then kept the feed's posts for ever.

**Cause.** The entry that arrived last decided whether the feed was left.

**Fix.** A leave is in effect until a later entry has it in its past, like a follow.

**Cost.** None beyond the new layout of the cached list.

**Test.** `tests/cases/erasure/concurrent_unfollow_cancels_deletion.py`.
