# slow_upload_fails_post_wait

**Found by** a model that tested uploads on slow links.

**Symptom.** At 32 kbit/s, `post --attach FILE --wait` exited 1 near the end of a steady upload, and blamed the relays.

**Cause.** The device and the command took the bytes written to the socket for the progress of an upload. The kernel accepts 128 kB
beyond those in flight, so the link stayed busy for about 30 s after the last write, and both saw a stall.

**Fix.** Once a second, while an outbound socket has at least 4 kB unacknowledged, the transport reads its state from the kernel.
Newly delivered packets of a backlog that has outlasted a check are progress, for the gateway's timeout and for `progress_count`.

**Rejected, untried.** `SIOCOUTQ` and `TCP_INFO` need `unsafe`, so the state comes from `sock_diag`. A lower `TCP_NOTSENT_LOWAT`
would not cover the bytes in flight. Acknowledging each part would need new relays.

**Cost.** One netlink request a second for each outbound connection that is sending.

**Limit.** It needs Linux, and permission to open a netlink socket. Other systems and browsers behave as before.

**Test.** `tests/cases/transfers/slow_upload_fails_post_wait.py`, and the unit test in `crates/tangle-net/src/backlog.rs`.
