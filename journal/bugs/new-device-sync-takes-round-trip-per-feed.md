# new_device_sync_takes_round_trip_per_feed

**Found by** a model that tested the released build.

**Symptom.** With 300 feeds and a round trip of 100 ms, each `sync` on a new device took 15 s.

**Cause.** Pairing made the device carry receipts for every feed. It requested one feed at a time, because a relay signed simultaneous requests together, and a carried receipt may name only one feed's posts.

**Fix.** A home answers a request that names one tangle with a receipt for that tangle alone, and the device keeps 128 requests open. After a mixed receipt from an earlier relay, it goes back to one at a time.

**Failed attempt.** Signing every receipt by tangle. The repeated requests of a device with unsaved posts in three tangles then cost it another second at 32 kbit/s.

**Test.** `tests/cases/transfers/new_device_sync_takes_round_trip_per_feed.py`.
