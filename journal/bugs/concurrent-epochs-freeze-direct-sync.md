# concurrent_epochs_freeze_direct_sync

**Found by** a model that tested the product under load.

**Symptom.** With 2,000 members and 100 concurrent epochs, a direct sync with nothing to transfer froze both daemons and
failed.

**Cause.** Opening a peer's channel rebuilt the envelopes of every such epoch on the node's thread.

**Fix.** Those entries are only marked. A read of their parts is parked until the node has rebuilt that one entry, so a
sync or an export pays for what it sends, and other events are served in between.

**Cost.** One entry still occupies the node's thread for one encryption per member. Key posts that come incomplete from
a peer or an import are still rebuilt at once, since that is what detects wrong envelopes.

**Test.** `tests/cases/local-network/concurrent_epochs_freeze_direct_sync.py`.
