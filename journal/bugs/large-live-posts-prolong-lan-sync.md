# large_live_posts_prolong_lan_sync

**Found by** a model that tested the fixes of `sync` on a local network.

**Symptom.** One live post of 20 kB a second made `sync` fail after 60 s.

**Cause.** The smaller step that detects a stall also decided whether a finished exchange had paused.

**Fix.** That takes 64 KiB in 3 s again. Faster traffic still ends at the documented limit of 60 s.

**Test.** `tests/cases/local-network/large_live_posts_prolong_lan_sync.py`.
