# interrupted_recovery_sync_skips_feeds

**Found by** a model that tested the clients.

**Symptom.** After a recovery without a relay, an interrupted direct sync hid the shared feeds from every later one.

**Cause.** The search skipped each feed that was in the store, but followed feeds only at the end of a sync.

**Fix.** It skips only what the feed list names. It still drops only those unproven feeds that this sync has brought, so
that a peer cannot name a stored tangle to delete it.

**Test.** `tests/cases/keys/interrupted_recovery_sync_skips_feeds.py`.

**Cost.** None.
