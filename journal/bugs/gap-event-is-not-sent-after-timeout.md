# gap_event_is_not_sent_after_timeout

**Found by** a model that tested the product through its API.

**Symptom.** A deferred event was not sent after 7 s, but with the next unrelated change.

**Cause.** A commit of only late arrivals did not raise the change count, so streams were not woken.

**Fix.** The change count includes the last durable sequence number.

**Cost.** None known.

**Test.** `tests/cases/events/gap_event_is_not_sent_after_timeout.py`.
