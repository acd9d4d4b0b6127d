# post_wait_never_times_out

**Found by** a model that tested the clients.

**Symptom.** `post --wait` never ended while its post could not be saved, if others kept posting in any followed feed.

**Cause.** Each received post, and any 16 KiB of traffic, restarted the 15 s.

**Fix.** Once the status has a `delivery_problem`, only `progress_count` restarts them. It counts the steps of catch-ups and
of the oldest unsaved posts.

**Cost.** The status has one more field.

**Test.** `tests/cases/transfers/post_wait_never_times_out.py`.
