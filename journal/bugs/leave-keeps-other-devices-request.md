# leave_keeps_other_devices_request

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** A phone asked to join, and stopped. The laptop asked with another invite, and left. The grant for the phone's request stayed.

**Cause.** A device gave up [only the grants of its own invites](expired-cancellation-removes-rejoined-member.md). This is a regression of
that fix.

**Fix.** A device records whether another device's follow was in effect during its join. If so, any invite's grant counts until the expiry.

**Test.** `leaving_gives_up_the_grant_for_a_stopped_devices_earlier_request`, which failed before the fix.

## cancelled_requests_remove_rejoined_member

That fix also gave up the grant for a later request whose follow the device lacked. A grant now names its request, and a leave
[the requests that it has seen](../join-intents.md), which replaces the fix. `cancelled_requests_keep_the_role_from_a_request_that_the_leave_did_not_observe`
is the former expected failure.
