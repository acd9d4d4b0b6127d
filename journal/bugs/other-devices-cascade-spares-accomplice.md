# other_devices_cascade_spares_accomplice

**Found by** a model that tested the fixes of cascades and invites. It is a regression of
[cascade_removes_retired_devices_members](cascade-removes-retired-devices-members.md).

**Symptom.** An offline device runs a cascade against a stolen key. That key adds an accomplice, and a second stolen key repeats the grant. The
continued cascade spares the accomplice for the second grant. A cascade against the second key, on another device, spares them for the first.
The first device warns with `suspect_members`, and repeating its command removes them.

**Cause.** No post said whether a revocation was a cascade. The second device has the same posts as if the first key had been retired, in which
case its member must stay. The first device has the same posts as if the second key had been retired, with the same result.

| Rejected fix | Objection |
| --- | --- |
| Revert the earlier fix | That bug is worse. After any recovery, one thief makes a cascade remove all of the person's members, and `feed restore` lists nobody |
| A continued cascade ignores later grants | It removes a member whom an honest admin has granted again |
| A grant spares nobody if it is concurrent with a post that links its key's revocation | It also holds for a retired device's grants that the revoking device lacked, and misses the cascades against admins |
| The first device examines the member again when the second key is revoked | Retiring an honest admin's device would remove a member whom that admin had granted again |

**Fix.** A cascade against keys names them in an `identity_merge`, which the key notices link. Other devices treat that like a cascade of their
own when they decide which grants spare a member. The record removes nobody by itself. It counts only while its signer is live and no subject of
the present cascade, since a thief could otherwise name a retired device.

**Cost.** One more identity post for each cascade, which tells everyone that it was one.

**Tests.** In `tests/device/invites/cascades.rs`: `a_grant_of_a_revoked_key_spares_its_subject_unless_…`, which failed before the fix, and the
two after it for honest members and a thief's record.

## concurrent_cascades_spare_accomplice

The second cascade still spared the accomplice if it ran before the record arrived, or if the first was against an admin, which had no record.
Now every cascade has a record, and each device [evaluates their union](../cascades.md) again when one arrives. The Rust test of this name
failed before.
