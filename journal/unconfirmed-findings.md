# Findings without a test

Models that tested the fixes saw these. None has a short script or a traced cause.

| Finding | Evidence |
| --- | --- |
| Behind 300 uploading feeds at 200 kB/s, a new post uploads after 8 s | Seen while testing receipt requests |
| After a partition of 15 s, emulated saves took 14.9 s and deliveries in the background 94 s | `bench city` with 20 relays on a busy machine, after the refills were paced |
| With one home absent, two posts stayed unsaved for 20.5 s after healing | One of six runs, before the [fleet log](fleet-log.md). A gateway now repeats the request each tick once it has one receipt |
| An upgrade turned a `missing` post into `edited` without a `post_update` | One run |
| Relays of 61f70437, which is no release, cannot talk to those from 4defbb4d on: that changed the fleet log's messages without a feature bit, so each side drops the connection as malformed. A rolling upgrade is then a partition. Restart all relays together instead | One run of five relays under load: seven reconnects were current without saved posts, and `network status --wait` failed until the last relay. No post was lost. The same run from 90e0eba8 passed. The cases have no build of 61f70437 |
