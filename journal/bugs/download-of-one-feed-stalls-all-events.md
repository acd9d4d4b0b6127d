# download_of_one_feed_stalls_all_events

**Found by** a model that pushed the system to its limits.

**Symptom.** While a device downloaded the texts of one feed, the stream had no event of any feed, for 33 s.

**Cause.** The stream stopped at the first post without text until its feed had synced.

**Fix.** One function decides whether a stream waits: for at most 2 s of a download, and never while another feed has an
arrival. The event then has the state `missing`, and an update follows. The example bots remember such posts.

**Test.** The case of this name, `a_download_delays_its_own_events_briefly_and_no_event_of_another_feed`, and "a ping
whose text arrives late" in `tests/clients/bots.test.js`.

**Cost.** A client gets two events for each post of a long download, and one that ignores `post_update` misses those
texts. Deferring each post, as for keys, was rejected: it stores a record for each, for good, and reorders the history.
