# leave_keeps_unseen_role

**Found by** a model that tested deletion and eviction.

**Symptom.** `feed leave` printed "Left", and the person kept a role that the device had not received.

**Cause.** Without the grant there was no role to give up, and the feed was never synced again.

**Fix.** A device that leaves a feed that is not current stores that, syncs the feed until it is current once, and gives
up any role that it finds.

**Test.** `tests/cases/joins/leave_keeps_unseen_role.py`, and `crates/tangle-device/tests/device/invites/departures.rs`.

**Cost.** The feed is downloaded before it is deleted. A role that is granted between the command and that sync ends
too.

**Rejected.** A first version took a relay's refusal to mean that the person has no role. No refusal code means that.
