# post_burst_collapses_saves

**Found by** a model that pushed the system to its limits.

**Symptom.** 160,000 posts in 20 s on five relays that share a core left over 70% incomplete 170 s later, at 950 MB.

**Cause.** Devices repeat their requests for receipts every second. The gateway passed each ID to three homes at least every
4 s, past the limit of the peer queues, and then refused the uploads and channels that would have ended the backlog. Each
tick also walked all held receipts, and dropped those of a save that was older than 15 s.

**Fix.** A request is a [watch](../receipt-watches.md), which is outstanding at most once at each home. A save lasts while
its device asks for it, and a tick visits a fixed number of saves.

**Cost.** A new feature bit between relays, and about 400 bytes at the gateway for each unsaved post.

**Test.** `tests/cases/overload/post_burst_collapses_saves.py` and `a_delayed_save_sends_no_further_request_to_a_home`.
