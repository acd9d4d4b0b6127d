# Findings without a test

Models that tested the fixes saw these. None has a short script, and few have a traced cause.

| Finding | Evidence |
| --- | --- |
| Behind 300 uploading feeds at 200 kB/s, a new post uploads after 8 s | Seen while testing receipt requests |
| After a partition of 15 s, emulated saves took 14.9 s and deliveries in the background 94 s | `bench city` with 20 relays on a busy machine, after the refills were paced. Real devices with small feeds [converge within 0.5 s](metastability.md#churn-and-healing-without-cpu-time) in virtual time |
| An upgrade turned a `missing` post into `edited` without a `post_update` | One run |
| A save took over 5 s when the leader's disk hung just after another home had returned, and before its inclusion. The hang is noticed after 3 s, and the gateway then holds the receipts for up to 4 s while it expects a view | Simulator seed 31000878 at d9c3842a |
| A save took over 5 s when a voter's disk hung 0.2 s after an election, while another voter had been wiped and not yet replaced. The hang is noticed after 3 s, and the log's recovery and its election took 1.6 s more | Seed 50006130 at 14d27f38 |
| A save took over 5 s at a home that was short of CPU and copying a megabyte. Its gateway left it only after 4.6 s, when another relay stopped counting as slow | Seed 50026014 at f6174c7a |
