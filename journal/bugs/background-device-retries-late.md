# background_device_retries_late

**Found by** a model that tested the core under partitions.

**Symptom.** After an outage of 3 s, a background device stayed away for 97 s, although it had an unsaved post.

**Cause.** To save packets, it dialled only every 100 s once a round of attempts had failed.

**Fix.** It dials every 2 s, since convergence within 10 s outranks the packet budget.

**Cost.** Packets an hour while none of three relays is reachable, from single runs of 200 s over the link of the cases. A
connected device's traffic is unchanged.

| The relays | Before | After |
| --- | --- | --- |
| Refuse connections | 72 | 3,600 (180 kB) |
| Are silent | 864 | 10,836 (650 kB) |

**Test.** `tests/cases/transfers/background_device_retries_late.py`, and `a_background_device_converges_within_10_s_of_healing` in
`tangle-device`.
`gateway_backs_off_from_unreachable_relays_only_in_the_background` required the old rate of 1 attempt in a minute, and now requires 31.
