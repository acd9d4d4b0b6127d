# departed_neighbor_fails_lan_sync

**Found by** a model that tested the fixes of `sync` on a local network.

**Symptom.** A neighbor leaves silently. A post and a `sync` right afterwards fail with "was interrupted".

**Cause.** The post is pending on the dead connection, whose timeout counts as an [interruption](bug-interrupted-lan-sync-succeeds.md).

**Open.** A device cannot tell that from a neighbor that left during the transfer. That fix stays, since a false success was worse.

**Test.** `tests/cases/departed_neighbor_fails_lan_sync.py`, an expected failure.
