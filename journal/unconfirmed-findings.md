# Findings without a test

Models that tested the fixes saw these. None has a short script or a traced cause.

| Finding | Evidence |
| --- | --- |
| Deleted texts stayed for at least 64 s on a device with no free block, after a refollow, a departure, an index rebuild and a kill | Two runs. `may_have_second_copies` may block the erasure until an index flush has room |
| With one home absent, two posts stayed unsaved for 20.5 s after healing | One of six runs |
| An upgrade turned a `missing` post into `edited` without a `post_update` | One run |
