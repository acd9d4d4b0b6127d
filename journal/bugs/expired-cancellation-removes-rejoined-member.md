# expired_cancellation_removes_rejoined_member

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** A phone had cancelled a request by leaving. Later the laptop joined on a LAN with a new invite, and the phone removed the
person.

**Cause.** A cancelled request gave up the grant of any invite. The fix of [late grants](cancelled-join-uses-up-invite.md) had extended
that beyond the expiry, so this is a regression.

**Fix.** A device stores the request keys of its last 32 invites for each feed, and gives up only their grants, also before the expiry. A
request of an earlier release has no such record, and ends with the expiry. This was [too narrow](leave-keeps-other-devices-request.md).

**Test.** `a_cancelled_request_keeps_the_role_from_another_devices_invite`, which failed before the fix.
