# Converging after a partition

## Problem

A fifth of a loaded fleet was cut off for 12 s. It converged 18 s after healing at first, and 13 s once a single
follower refilled each stale relay. The promise is 10 s. The simulator cannot show this, since its jobs cost nothing.

All runs below had 15 relays and 3,000 devices on 75 one-core machines, 375 posts/s, and a cut of 15 s. Each is one run.
A temporary log line gave each relay's queues once a second, and `perf` its profile. The profile was flat: the relays
did too much work, and no part of it was slow.

## What the relays did

The cut side wrote about 1,100 posts. Each of its three relays stored 104,000 and took 9,000 new tangles, at 100% CPU:

- A home that was not current opened channels to its substitutes for every tangle that a device followed, and a channel
  copies the whole history.
- Devices refilled substitutes with tangles in which nobody had posted.
- After healing, 10,000 handoffs shared one first-in, first-out queue with the 700 repairs that carried the missed
  posts. The last repair ended 15 s after healing.
- Each link that healed started a scan, and each scan reviewed every substitute copy ahead of the waiting devices.

The work grew with the stored history, not with the difference, so a real network would have been far worse.

## Options

| Change | New tangles on a cut relay | Its repairs end, after healing | Last post shown, after healing |
| --- | --- | --- | --- |
| None (`05806ff`) | 9,000 | 15 s | 7.5 s |
| A rate limit for copies, refills and handoffs; repairs first; no copies for an isolated home's devices (`23defae`) | 2,700 | 7 s | 7 s |
| A returning relay replaces no substitute for 3 s; scans wait in proportion to their reviews (`822dce2`) | 2,600 | 6 s | 6 s |

The changes within a row were not measured apart. I expected the first to halve the time. It did not, because links heal
over a second or so, and each relay whose link was back became a substitute for the homes that were not yet.

Not built:

- **No copies at all on an isolated relay.** Half of a small network can also lose power for good, and then the single
  remaining copies must be replicated. The rate limit keeps that.
- **Fewer concurrent transfers instead of a rate.** That bounds the added latency, but still saturates the core and still
  copies everything that must then be handed off.

## After a bandwidth limit

Nine of 20 fault runs missed the 10 s, by up to 21 s, after a limit that dropped packets had been lifted. In a test with eight
sockets behind such a limit for 8 s, sending 2 MB afterwards took these times:

| Congestion control | Slowest socket |
| --- | --- |
| The kernel's BBR | Over 25 s, still pacing at 19 kbit/s |
| CUBIC | 5.5 s |
| BBR, restarted after 3 s of unsent data (kept) | 6.7 s |

The last two figures are retransmission timeouts, which the keepalive ends earlier. CUBIC for all sockets was rejected because it is
slow on lossy mobile links.
