# Findings without a test

Models that tested the fixes saw these. None has a short script or a traced cause.

| Finding | Evidence |
| --- | --- |
| With one home absent, two posts stayed unsaved for 20.5 s after healing | One of six runs, before the [fleet log](fleet-log.md). A gateway now repeats the request each tick once it has one receipt |
| An upgrade turned a `missing` post into `edited` without a `post_update` | One run |
| Two members took the first turn on a returning uplink, and both moved the backlog: the bytes of 10,845 posts instead of about 6,000 | At f94bc104, 1 of 12 healing times, which failed `each_backlog_crosses_a_returning_uplink_about_once`; 0 of 24 at f7e68995, with the same election. They connected about 100 ms apart and started 100 ms apart. Probably their advertisements took longer through the tree than the election delay |
| With the first build of the fleet log, simulator seeds 1139, 1182, 1354 and 1355 ended with an incomplete store or a feed that was not current, and seed 511 of the `invites` workload with an unfinished drain | One run each, before 386c6003 |
| `sync` is prolonged while a device forwards other people's posts nonstop | By reading |
| Above 256 unsaved feeds, a new post's receipt request can wait behind retries | By reading |
| A modified `standard` device can end a role whose request was made and dismissed under 90e0eba8 | By reading |
