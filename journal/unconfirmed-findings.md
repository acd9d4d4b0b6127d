# Findings without a test

Models that tested the fixes saw these. None has a short script or a traced cause.

| Finding | Evidence |
| --- | --- |
| With one home absent, two posts stayed unsaved for 20.5 s after healing | One of six runs, before the [fleet log](fleet-log.md). A gateway now repeats the request each tick once it has one receipt |
| An upgrade turned a `missing` post into `edited` without a `post_update` | One run |
