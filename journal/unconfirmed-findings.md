# Findings without a test

Models that tested the fixes saw these. None has a short script, and few have a traced cause.

| Finding | Evidence |
| --- | --- |
| Behind 300 uploading feeds at 200 kB/s, a new post uploads after 8 s | Seen while testing receipt requests |
| After a partition of 15 s, emulated saves took 14.9 s and deliveries in the background 94 s | `bench city` with 20 relays on a busy machine, after the refills were paced. Real devices with small feeds [converge within 0.5 s](metastability.md#churn-and-healing-without-cpu-time) in virtual time |
| With one home absent, two posts stayed unsaved for 20.5 s after healing | One of six runs, before the [fleet log](fleet-log.md). A gateway now repeats the request each tick once it has one receipt |
| An upgrade turned a `missing` post into `edited` without a `post_update` | One run |
| A save took over 5 s when the leader's disk hung just after another home had returned, and before its inclusion. The hang is noticed after 3 s, and the gateway then holds the receipts for up to 4 s while it expects a view | Simulator seed 31000878 at d9c3842a |
| Of three relays, two recovered the log while the third could not write, and then one of the two stopped. No feed was current, and `network status` named no absent relay as the cause | One simulator seed of `sudden-absence`, at a commit that was later rebased. The log probably had only those two voters |
| A member had a role only by a key against which a device had run a cascade | Simulator seed 9022 on a build shortly before 3aaeffb4. The seed passes at 160986b7, whose trace differs |
| A device unfollowed a feed with three unsaved posts and lost power. The relays lacked them 10 s after healing | Simulator seed 42003673 at 160986b7 |
| An app had the posts of a converted feed's successor, which the simulator calls outside its scope. The only other feed was its predecessor, so the check is probably wrong | Seed 42002672 at 160986b7 |
| A draining relay still had two substitute copies after 20 s | Seed 42003786 at 160986b7 |
| In post format 2, 90 posts were unsaved after 60 s at 32 kbit/s | Seed 43001002 at 160986b7 |
| The simulator's search through all pages of a feed ran for minutes. Each page reads every entry that has no index | One unidentified seed from 42000000 to 42003999 at 160986b7 |
