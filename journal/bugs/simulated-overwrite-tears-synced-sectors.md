# simulated_overwrite_tears_synced_sectors

**Found by** the simulator, with seed 11042899 at 4971431. The fault was in its disk model.

**Symptom.** One damaged byte, and a power loss during its correction, cost a device a whole feed with six unsaved posts.

**Cause.** `MemoryDisk` counted everything after an overwritten byte as unsynced, so a crash could zero sectors that no write had touched.

**Fix.** A crash now keeps or reverts each byte of an interrupted `overwrite_durably`, and changes no other synced byte.

**Test.** That seed.
