# How a device reconnects

## Problem

The p99 time from a reconnect until all feeds are current must stay under 500 ms at a 40 ms round trip, and under 5 s
when a relay freezes. With three relays and one frozen, a third of all first attempts go to it, so whatever that attempt
costs is the p99.

## Options

Only the chosen design was built. The others were rejected on arithmetic, and have no measurements.

| Option | Cost of a frozen relay | Why not |
| --- | --- | --- |
| One attempt at a time | The 5 s handshake timeout | Uses the whole failover budget |
| Two or three attempts at once | Nothing | Multiplies the handshakes exactly when 10,000 devices arrive together |
| Exponential backoff | Grows with the outage | After ten minutes, the next attempt misses the 10 s promise |
| **Staggered attempts: 250, 500, then every 750 ms; 1.5 s between attempts at one address** | 250 ms | Chosen |

`Hello` and all `Open`s leave in one flight. The exception is a device's first connection: without a roster it cannot
tell a relay from an impostor at that address, so it withholds feed IDs and posts for one round trip.

A gateway that answers but is cut off from the homes would hold a device for ever. Dropping it after a timeout would
make `is_current` flicker whenever only one relay runs, so the device first connects to another, and switches only then.

## Measured

On the virtual network, with 40 ms between any two hosts, relays included. It models no CPU time for TLS, so these are
the protocol's costs. `cargo test -p tangle-device --test device connection -- --nocapture` prints them.

| Case | Time |
| --- | --- |
| Reconnect, 30 feeds, 300 missed posts | 128 ms |
| Slowest of six reconnects beside a frozen relay | 369 ms |
| The device's own gateway freezes, detection included | 3.12 s |
| A ten-minute partition heals, until the post is saved (one sample; the attempt interval adds up to 750 ms) | 230 ms |

## Wrong guesses

- The first draft sent a heartbeat every second. From 10,000 devices that is more work for a relay than its deliveries.
  Only the relay's heartbeats need that rate, since only the device must notice silence in 3 s.
- Grants and revocations waited to be current before signing. With one relay of three running nothing is ever current,
  and a grant waited out two 10 s timeouts. They now wait until the reachable relays have given what they have.
