# first_repair_signs_no_posts

**Found by** a model that tested the repair of damaged stores.

**Symptom.** Without relays, the first `doctor --repair` exited 0 with `reposted_count: 0`, and 9 posts after a lost one stayed
held.

**Cause.** It signed only posts that were held already, and no read had found the damage yet.

**Fix.** It checks the log, and waits until the store's repairs are committed. A repair now reads the whole log, and fails with
`repairing` if the store needs over 60 s after that.

**Test.** `tests/cases/damage/first_repair_signs_no_posts.py`.
