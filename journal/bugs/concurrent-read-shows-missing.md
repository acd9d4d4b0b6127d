# concurrent_read_shows_missing

**Found by** a model that tested texts, keys and permissions.

**Symptom.** Clients that paged through evicted texts at the same time got empty posts from an online device.

**Cause.** A read waited only for the texts that it had requested itself, and skipped those that another read had
requested.

**Fix.** The store reports a requested text as evicted until its commit, and every read waits for its own posts. A read
also renders again if a text has arrived since its first rendering.

**Cost.** Under a budget, the edited and hidden posts of a page are rendered twice.

**Test.** `tests/cases/commands/concurrent_read_shows_missing.py`, and
`a_text_that_was_requested_offline_still_counts_as_evicted`.
