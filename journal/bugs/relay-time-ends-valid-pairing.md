# relay_time_ends_valid_pairing

**Found by** the simulator, seed 12030043 at 90e0eba8.

**Symptom.** A pairing failed as expired 50 ms after its ticket was issued. Two relays' clocks were a day ahead.

**Cause.** The new device gave up as soon as its relay's time was past the expiry, which the inviter had computed from another time.

**Fix.** The inviter decides. A relay's time only shortens the wait for its answer to 2 s, and then names the reason.

**Test.** `a_device_is_paired_although_the_relays_time_is_ahead_of_the_inviters`.
