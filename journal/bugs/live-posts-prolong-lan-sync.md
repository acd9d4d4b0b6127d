# live_posts_prolong_lan_sync

**Found by** a model that tested the command line and the local network.

**Symptom.** With 15 live posts a second, `sync` exited 1 after 60 s.

**Cause.** A regression of e7ec982c: 16 KiB of any traffic in 3 s prolonged a finished exchange.

**Fix.** Only a transfer of over 2 s, or traffic beyond 8 KiB per new post, prolongs it. The excess still counts, because file transfers show nowhere else.

**Limits.** Continuous posts that cost more than 8 KiB each still reach the limit of 60 s.

**Test.** `tests/cases/local-network/live_posts_prolong_lan_sync.py`.
