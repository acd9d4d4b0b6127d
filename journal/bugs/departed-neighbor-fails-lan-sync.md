# departed_neighbor_fails_lan_sync

**Found by** a model that tested the fixes of `sync` on a local network.

**Symptom.** A neighbor leaves silently. A post and a `sync` right afterwards fail with "was interrupted".

**Cause.** The post is pending on the dead connection, whose timeout counts as an [interruption](interrupted-lan-sync-succeeds.md).

**Fix.** Only a transfer of over 8 KiB counts as interrupted.

**Test.** `tests/cases/local-network/departed_neighbor_fails_lan_sync.py`.
