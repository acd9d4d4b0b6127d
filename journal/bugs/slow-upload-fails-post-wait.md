# slow_upload_fails_post_wait

**Found by** a model that tested uploads on slow links.

**Symptom.** At 32 kbit/s, `post --attach FILE --wait` exited 1 near the end of a steady upload, and blamed the relays.

**Cause.** The device and the command took the bytes written to the socket for the progress of an upload. The kernel accepts 128 kB
beyond those in flight, so the link stayed busy for about 30 s after the last write, and both saw a stall.

**Fix.** The receiver acknowledges bytes: see [the progress rule](../transfer-progress.md).

**Earlier fix.** The transport read the socket's delivered packets by `sock_diag`, since `SIOCOUTQ` and `TCP_INFO` need `unsafe`. That needed Linux and a netlink socket.

**Test.** `tests/cases/transfers/slow_upload_fails_post_wait.py`.
