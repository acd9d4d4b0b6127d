# batch_wait_saved_ignores_earlier_posts

**Found by** a model that tested the core under load.

**Symptom.** `POST .../posts/batch?wait=saved` answered 200 while no relay had the texts of 10 of its 11 posts.

**Cause.** The route waited only for the last post. A receipt with the coverage `NamedPosts`, which a home signs while
it lacks an earlier body, covers no other post.

**Fix.** `Device::wait_until_all_saved` waits for every post of the batch, and the 504 names the last unsaved one.

**Test.** `tests/cases/transfers/batch_wait_saved_ignores_earlier_posts.py`.
