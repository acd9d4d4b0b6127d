# stopped_device_ignores_request_expiry (open)

**Found by** a model that tested the fix of [leave_keeps_other_devices_request](bug-leave-keeps-other-devices-request.md).

**Symptom.** A laptop follows a feed. The phone asks to join, leaves and stops. After that invite's expiry, the laptop joins on a LAN with
another one. The phone starts, and signs the person's removal. 4971431 does that too.

**Cause**, by reading. `advance_departure` uses `UNKNOWN_REQUESTS` before it checks the expiry.

**Left to try.** Comparing the grant's timestamp with `request_expires_ms`.

**Test.** The case of this name, an expected failure.
