# slow_lan_upload_reports_stall

**Found by** a model that tested the fixes of `sync` on a local network.

**Symptom.** At 32 kbit/s, `sync` fails with "has stalled" while its posts are still arriving.

**Cause.** By reading, its progress is `bytes_sent`, which stands still while the send buffers drain.

**Open.** No fix was attempted. It needs the acknowledged bytes of peer connections.

**Test.** `tests/cases/local-network/slow_lan_upload_reports_stall.py`, an expected failure.
