# busy_device_keeps_isolated_gateway

**Found by** a model that tested the core under partitions.

**Symptom.** A device that posted every 2 s never left a gateway that was cut off from the other relays, and reported no
`delivery_problem`.

**Cause.** The gateway's `Ack` and its one receipt for each new post restarted the stall timeout.

**Fix.** The device fixes the set of posts that it awaits, and takes in later ones only when those are saved. Only their
second receipt, a request for their bodies, or the `Ack`s of one bounded upload of each channel count. Control messages and
small frames no longer pass for a large frame on its way.

**Failed attempts.** The first version ended an upload when the whole log had been sent, and started over when it had not.
With a post every 10 ms, the timeout still never expired. An upload now ends at a log index.

**Cost.** A device decodes the envelope of each channel message twice.

**Test.** `tests/cases/transfers/busy_device_keeps_isolated_gateway.py`, and
`further_posts_do_not_keep_a_device_on_an_isolated_gateway` in `tangle-device`.
