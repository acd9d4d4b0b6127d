# direct_sync_ends_during_joined_download

**Found by** a model that tested the fix of [direct_sync_skips_join_request](direct-sync-skips-join-request.md).

**Symptom.** `sync PEER_TICKET` exited 0 with 3,100 of the 5,000 posts of a feed that it had just joined.

**Cause.** The wait for the grant ended after 8 s, during the download that the grant had started.

**Fix.** A second direct sync follows any such wait. The printed counts omit what the live connection transferred between the two.

**Test.** `tests/cases/local-network/direct_sync_ends_during_joined_download.py`.
