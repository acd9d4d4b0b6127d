# slow_lan_upload_succeeds_incomplete

**Found by** a model that tested the command line and the local network.

**Symptom.** At 128 kbit/s, the author's `sync` exited 0 with about 800 of 1,000 posts delivered.

**Cause.** A transfer counted as finished once it was queued in the transport.

**Fix.** It is unfinished until the peer answers the `Unsaved` report with `Committed` and, for the channel's opener, has acknowledged all bytes. `is_delivered` alone does not do, since an opener does not acknowledge its last commit.

**Limits.** The accepting end gets no confirmation of the last posts that it forwards for other people. That needs a change of the protocol's behaviour.

**Test.** `tests/cases/local-network/slow_lan_upload_succeeds_incomplete.py`.
