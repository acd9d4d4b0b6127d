# partitioned_admins_exceed_invite

**Found by** a model that reviewed or tested the documented limits.

**Symptom.** Two admins who could not reach each other both admitted an invite's last use.

**Failed attempts.** The first argument said that undoing a grant would change verdicts, but an ordinary `revoke` changes none. The signer of the later
grant then revoked it after the partition, by when its subject had read the feed. The second argument said that any fix makes requests wait for one
device. It overlooked that the homes can decide.

**Fix.** [A hold, and then reservations](../invite-reservations.md). The revocation of excess uses is deleted.

**Cost.** A shared invite admits nobody while the feed's homes are unreachable.

**Tests.** `tests/cases/joins/partitioned_admins_exceed_invite.py`, `crates/tangle-device/tests/device/invites/reservations.rs`, and the simulator's
`check_use_limits`.
