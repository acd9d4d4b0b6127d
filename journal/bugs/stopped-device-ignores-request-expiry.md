# stopped_device_ignores_request_expiry

**Found by** a model that tested the fix of [leave_keeps_other_devices_request](leave-keeps-other-devices-request.md).

**Symptom.** A laptop follows a feed. The phone asks to join, leaves and stops. After that invite's expiry, the laptop joins on a LAN with
another one. The phone starts, and signs the person's removal. 4971431 does that too.

**Cause.** `advance_departure` used `UNKNOWN_REQUESTS` before it checked the expiry.

**Fix.** The grant of an unknown invite counts only if its timestamp is not after `request_expires_ms`. Checking the device's clock first would
have kept a timely grant that the stopped device had missed.

**Cost.** The result depends on the admin's clock. A grant after that expiry stays even if it answers another device's earlier request, as it
does if this device keeps running.

**Tests.** The case of this name, and `a_device_that_missed_its_requests_expiry_keeps_the_role_from_a_later_invite`, which failed before the fix.
