# full_disk_blocks_daemon_start

**Found by** a model that tested full disks.

**Symptom.** On a full disk, `tangle daemon` and `tangle sync` failed to write `api.json`.

**Cause.** The file was deleted at a stop, and needed a new block at the next start.

**Fix.** `api.reserve` holds the block while no server runs. A start overwrites it in place and renames it.

**Test.** The case of this name.

**Cost.** A directory gets the reserve only when this version opens it with a block to spare. A copy-on-write file
system may still refuse the write.
