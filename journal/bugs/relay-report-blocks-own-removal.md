# relay_report_blocks_own_removal

**Found by** a model that read the fix of [restored_network_is_never_current](restored-network-is-never-current.md).

**Symptom.** By reading, a compromised relay could report that a device has a newer roster, and so block every roster change, including
its own removal. A report near `u64::MAX` would make `reissue-roster` exhaust the versions.

**Cause.** The gateway verified the device's roster, but sent only its version to the operator.

**Fix.** The status carries the signed roster, and the operator ignores one that it cannot verify. No unsigned number determines a new version.

**Test.** `only_a_signed_device_roster_counts_as_lost`.
