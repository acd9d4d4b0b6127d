# app_token_reads_read_marker

**Found by** a model that tested the clients.

**Symptom.** An app's token read the person's `unread_count` and `is_muted`.

**Cause.** The description of a feed ignored the caller.

**Fix.** An app gets 0 and false. The fields stay, so that typed clients still decode the answer.

**Test.** `tests/cases/devices/app_token_reads_read_marker.py`.

**Cost.** None.
