# other_devices_cascade_spares_accomplice

**Found by** a model that tested the fixes of cascades and invites. It is open, and a regression of
[cascade_removes_retired_devices_members](bug-cascade-removes-retired-devices-members.md).

**Symptom.** An offline device runs a cascade against a stolen key. That key adds an accomplice, and a second stolen key repeats the grant. The
continued cascade spares the accomplice for the second grant. A cascade against the second key, on another device, spares them for the first.
The first device warns with `suspect_members`, and repeating its command removes them.

**Cause.** No post says whether a revocation was a cascade. The second device has the same posts as if the first key had been retired, in which
case its member must stay. The first device has the same posts as if the second key had been retired, with the same result.

| Fix considered, none implemented | Objection |
| --- | --- |
| Revert the earlier fix | That bug is worse. After any recovery, one thief makes a cascade remove all of the person's members, and `feed restore` lists nobody |
| A continued cascade ignores later grants | It removes a member whom an honest admin has granted again |
| A grant spares nobody if it is concurrent with a post that links its key's revocation | It also holds for a retired device's grants that the revoking device lacked, and misses the cascades against admins |
| Mark cascades in their posts | It removes the cause, and needs a new body type |

**Test.** The Rust test of this name is an expected failure. It also checks that repeating the first cascade removes the accomplice.
