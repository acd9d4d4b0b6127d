# slow_lan_forwarding_succeeds_incomplete

**Found by** a model that tested the command line and the local network.

**Symptom.** At 128 kbit/s, a carrier's `sync` exited 0, and the reader got 918 of another person's 1,000 posts.

**Cause.** The accepting end of a channel got a confirmation only for its own posts.

**Fix.** [The progress rule](../transfer-progress.md): between devices the opener acknowledges every commit too. An opener of 90e0eba8 does not, so the bug remains toward one.

**Test.** `tests/cases/local-network/slow_lan_forwarding_succeeds_incomplete.py`.
