# page_misses_text_update

**Found by** a model that tested the product through its API.

**Symptom.** Texts that a page showed as `missing` during a download got no `post_update`.

**Cause.** No reader watched an entry while its feed was syncing, because a stream waits there. A page does not wait.

**Fix.** Only a stream that waits skips the watch.

**Cost.** The watch is one range for each feed, so posts between two watched ones get a `post_update` too.

**Test.** `tests/cases/page/page_misses_text_update.py`.
