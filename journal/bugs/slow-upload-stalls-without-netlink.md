# slow_upload_stalls_without_netlink

**Found by** the model that fixed [`slow_upload_fails_post_wait`](slow-upload-fails-post-wait.md).

**Symptom.** Without `sock_diag`, `post --attach FILE --wait` exited 1 near the end of a steady upload at 32 kbit/s.

**Cause.** Only Linux reports a socket's backlog that way, and a sandbox may deny it.

**Fix.** [The progress rule](../transfer-progress.md): the receiver acknowledges bytes, and the netlink code is gone.

**Test.** `tests/cases/transfers/slow_upload_fails_post_wait.py`, which is the same upload.
