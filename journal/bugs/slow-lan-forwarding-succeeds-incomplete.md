# slow_lan_forwarding_succeeds_incomplete

**Found by** a model that tested the fixes of `sync` on a local network.

**Symptom.** At 128 kbit/s, a carrier's `sync` exits 0, and the reader gets 918 of another person's 1,000 posts.

**Cause.** By reading, the accepting end of a channel gets a confirmation only for its own posts.

**Open.** [The fix for own posts](slow-lan-upload-succeeds-incomplete.md) raised that from 389. The rest needs another peer message.

**Test.** `tests/cases/local-network/slow_lan_forwarding_succeeds_incomplete.py`, an expected failure.
