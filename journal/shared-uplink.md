# Sharing an uplink

## Problem

When an uplink returned, each device reconciled with the relays by itself, and every one moved the same backlog in both
directions. With 100 devices on 1 Mbit/s and 5,000 posts on each side, release 0.1.1 took 504 s and 114 MB in an earlier measurement on four cores. The posts are 3 MB.

## Design

The [overlay](lan-overlay.md) already floods an advertisement of each member. It now also carries the member's state towards
the relays and the length of its log. One member syncs, and the others keep the feed's channel closed meanwhile. Each still opens
its own channel in the end, so only relays make it current.

A peer's word cannot be checked while it uploads, so a turn that brings no posts expires, and an honest leader yields to its
successor. Turns grow, so that a slow link has few handovers. Not built: progress proved by receipts, which needs the log index
that a relay has committed, and splitting one feed's backlog into ranges, which gains nothing on a shared link.

## Steps

`tangle-lab bench lan --uplink-kbit-s 1000 --backlog-count 5000`, dev profile on a loaded machine:

| Version | Time | Ethernet bytes |
| --- | --- | --- |
| Turns (20dfac4), three runs | 30.1 to 33.7 s | 6.0 to 6.5 MB |
| No receipt requests while waiting (33fad58), one run | 24.5 s | 4.1 MB |

A packet capture showed the second step: 1.4 MB were requests of 152 bytes that no relay could answer yet. In what remains, the
upload starts only near the end of the download, so the two directions add up instead of overlapping.

## What failed

Counts are from the `shared_uplink` tests: 20 virtual devices, in multiples of one post's bytes.

- Followers that opened their channels the moment the leader finished uploaded the backlog again, to homes that had not replicated
  it yet: 27,500 for a backlog of 5,000. A delay of 10 ms for each member brought that to 8,800.
- A backlog that arrives while everyone is synced was first detected by its rate. The gateway's echo of its first posts looked like
  a backlog from outside, and half of the runs took 15,000 to 31,000. The advertised log length arrives before the posts: 5,600 to 6,500.
