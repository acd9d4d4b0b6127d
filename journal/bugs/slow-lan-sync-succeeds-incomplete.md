# slow_lan_sync_succeeds_incomplete

**Found by** a model that tested the command line and the local network.

**Symptom.** At 128 kbit/s and without a relay network, `sync` exited 0 with 131 of 1,000 posts.

**Cause.** It took less than 64 KiB in 3 s for the end of the exchange.

**Fix.** The status tells whether a live channel has an unfinished transfer. While one has, `sync` waits, and fails after 15 s without progress.

**Test.** `tests/cases/local-network/slow_lan_sync_succeeds_incomplete.py`.
