# discarded_post_is_published

**Found by** a model that tested the page.

**Symptom.** On a full disk the page offered Discard beside the write error. The discarded post was published when space
returned.

**Cause.** The device had signed the post and kept it in memory. Discard only ended the page's retries.

**Fix.** The queue records whether a request has ended without a verdict. The page offers Discard only for a post that
the device has refused or never got. Otherwise it offers "Stop retrying", and says that the post may still be published.

**Test.** `tests/cases/page/discarded_post_is_published.py`.

**Rejected.** Offering nothing: a file that never fits the quota would block its feed's queue after every reload.

**Cost.** A signed post cannot be withdrawn; it can be deleted once it appears.
