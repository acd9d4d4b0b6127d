# disk_stall_drops_healthy_relays

**Found by** a model that tested disk faults.

**Symptom.** A device whose `fsync` hung during a download left one healthy relay after another.

**Cause.** The device granted no window while it could not commit, and took the resulting silence for the gateway's.

**Fix.** The time for which a commit or read has been pending beyond 1 s is added to the stall timeout.

**Cost.** A device with a stalled disk leaves a useless gateway that much later.

**Test.** `tests/cases/fleet/disk_stall_drops_healthy_relays.py`, and `a_device_keeps_its_gateway_while_its_own_commit_hangs` in
`tangle-device`.
