# leave_keeps_other_devices_request

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** A phone asked to join, and stopped. The laptop asked with another invite, and left. The grant for the phone's request stayed.

**Cause.** A device gave up [only the grants of its own invites](expired-cancellation-removes-rejoined-member.md). This is a regression of
that fix.

**Fix.** A device records whether another device's follow was in effect during its join. If so, any invite's grant counts until the expiry.

**Test.** `leaving_gives_up_the_grant_for_a_stopped_devices_earlier_request`, which failed before the fix.

## Still open: cancelled_requests_remove_rejoined_member

A grant does not name its request. Until the expiry, a device with such a record also gives up the grant for a later request whose follow it
lacks. The Rust test of this name is an expected failure.

A related gap is [standard_device_keeps_late_grant](standard-device-keeps-late-grant.md).
