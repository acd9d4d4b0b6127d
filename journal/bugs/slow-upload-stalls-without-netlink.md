# slow_upload_stalls_without_netlink

**Open.** **Found by** the model that fixed [`slow_upload_fails_post_wait`](slow-upload-fails-post-wait.md), of which it is the remainder.

**Symptom.** `post --attach FILE --wait` exits 1 near the end of a steady upload at 32 kbit/s. The post is saved seconds later.

**Cause.** The transport reads a socket's backlog by `sock_diag`, which only Linux has, and which a sandbox may deny.

**Possible fix, untried.** The gateway reports the bytes that it has read, under a protocol feature. That would cover browsers too.

**Test.** `tests/cases/transfers/slow_upload_stalls_without_netlink.py` is expected to fail.
