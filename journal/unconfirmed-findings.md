# Findings without a test

Models that tested the fixes saw these. None has a short script, and few have a traced cause.

| Finding | Evidence |
| --- | --- |
| Behind 300 uploading feeds at 200 kB/s, a new post uploads after 8 s | Seen while testing receipt requests |
| After a partition of 15 s, emulated saves took 14.9 s and deliveries in the background 94 s | `bench city` with 20 relays on a busy machine, after the refills were paced |
| With one home absent, two posts stayed unsaved for 20.5 s after healing | One of six runs, before the [fleet log](fleet-log.md). A gateway now repeats the request each tick once it has one receipt |
| An upgrade turned a `missing` post into `edited` without a `post_update` | One run |
| A save took over 5 s when the leader's disk hung just after another home had returned, and before its inclusion. The hang is noticed after 3 s, and the gateway then holds the receipts for up to 4 s while it expects a view | Simulator seed 31000878 at d9c3842a |
| A drain did not end within 20 s. A home's channel to the draining relay, for a tangle without posts, stays until its idle timeout of 30 s | Simulator seed 31003323 at d9c3842a. Seed 32000264 at 60ed9f96, the only failure of 500, has the same symptom |
