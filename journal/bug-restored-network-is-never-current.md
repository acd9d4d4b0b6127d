# restored_network_is_never_current

**Open.** Found by a model that tested the fixes of currentness.

**Promise.** Promise 5, and "Roster changes lose nothing": it holds while relays are added or restored from a backup.

**Symptom.** All relays and the network directory are restored from backups that precede an `add-relay`. `network status --wait`
passes, with every relay `ready`. A device that knew the newer roster saves posts, but calls no feed current. Its status has no problem or reason.
docs/relays.md describes the distrust, but its remedy, `network status`, needs a directory that has the newer roster.

**Frequency.** 3 of 3 runs. It is a regression of a8d9c73: ac5fa33 and 7edd28b pass. It needs the loss of every relay's and the operator's copy of the roster.

**Cause.** crates/tangle-device/src/node/gateway/mod.rs:333 sets `has_older_roster`, and dispatch/gateway.rs:170 clears `is_current` for as
long as the gateway's version is lower. The device never passes its roster on, and neither end logs or reports the difference.

**Not attempted.** The device could pass its roster to the gateway, which needs a feature bit.

The commit that caused it stays, because it ends wrong answers, and this is a stall.

**Test.** `tests/cases/restored_network_is_never_current.py`, which is expected to fail.
