# Findings without a test

Models that tested the fixes saw these. None has a short script or a traced cause.

| Finding | Evidence |
| --- | --- |
| With one home absent, two posts stayed unsaved for 20.5 s after healing | One of six runs |
| An upgrade turned a `missing` post into `edited` without a `post_update` | One run |
| With 3,000 feeds at 400 kbit/s, `device revoke` [ends unconfirmed](cascades.md#the-wait-for-a-confirmation) while its notices are being uploaded | One run on the virtual network |
