# slow_lan_upload_reports_stall

**Found by** a model that tested the command line and the local network.

**Symptom.** At 32 kbit/s, `sync` failed with "has stalled" while its posts were still arriving.

**Cause.** Its progress was `bytes_sent`, which stands still while the send buffers drain.

**Fix.** [The progress rule](../transfer-progress.md) counts the peer's acknowledgements.

**Test.** `tests/cases/local-network/slow_lan_upload_reports_stall.py`.
