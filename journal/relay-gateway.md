# The gateway's share of a reconnect

## Problem

A gateway stores nothing, so a reconnect needs the identity's home, to learn whether the key is live, and then the homes of
the feeds. Done in that order, it is two round trips between relays, and two chances to meet a busy one.

## Options

| Option | Result |
| --- | --- |
| Authenticate, then open the channels | Built first; the tree at da04186 |
| Cache principals at the gateway | Not built. Devices choose among 200 gateways at random, and a cache entry needs a watch for revocations. |
| Send the identity log to each feed's home | Not built. It cannot show a revocation that the device withholds. |
| Open the channels at once for the claimed principal, and hold the answers until it is confirmed | Kept |

`tangle-lab bench failover`, field `reconnect_over_slow_links`: a real device on loopback, 20 ms between relays, a
gateway that is not the identity's home, 40 reconnects a run, alternating runs on a shared 32-core VM.

| | p50 of three runs, ms | Maximum, ms |
| --- | --- | --- |
| In sequence | 49, 56, 54 | 52, 66, 69 |
| In parallel | 27, 34, 30 | 37, 51, 40 |

The gain is one round trip between relays, so it is about nothing inside one data centre. The cost is one decode of the
identity log at the gateway, and that a forged log makes homes read posts which the gateway then discards. Held answers are
bounded at 64 MiB; past that the channel is reopened. Uploads never go ahead, since admission depends on the key.

## Other decisions

- **One home for each feed and gateway, and no move back.** A returning home takes new subscriptions only. Moving the old
  ones would make every restart cause a second wave of `Resync`.
- **Send queues are checked every 16 KiB of a feed's broadcasts,** not for each delivery, and all of them four times a
  second against a total. The fan-out loop then reads one 32-byte record and makes one call for each follower.
- **A receipt admits its past by withholding.** An upload brings ancestors first, so its first chunks cannot be linked to
  the receipt. Admitting everything while some receipted post is missing would let a thief present a receipt from another
  feed. The chunks wait in memory instead, up to 32 MiB.
- **A drain window opens only for a post with a valid signature.** Admission runs before verification, so a stranger could
  otherwise use up the hour of a laptop that has not returned yet.
