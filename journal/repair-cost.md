# Repair that costs what was lost

## Problem

One second after a relay went down, the others began to copy its whole share, and its next post made each active feed copy at
once. Each lost connection made every relay visit all of its tangles and subscriptions, and send its view to all others.

## Decisions

- **Two homes need no substitute.** A receipt needs the post's ancestors, so an active substitute meant a full copy.
- **The receiver paces copies.** Pacing at the sender charges both homes for one copy, and after a restart it charges for copies
  that the substitute already has. Only the receiver knows what it lacks.
- **Small tangles get a third copy after 10 s,** at a low rate. They are most of the tangles, identity logs among them, and few of
  the bytes.
- **A clean shutdown is announced.** In a rehearsal with two of eight relays absent, a rolling restart wrote 380,000 posts beside
  800,000 stored ones, because each restart left tangles with one copy. Idle tangles now wait 10 s for such a relay.
- **A home declines a handoff that it would undo.** That replaces the views, whose size was the cube of the fleet in a partition.

## The cost of one change

Counts over the whole fleet in the 8 s after each change, in virtual time (`measure_changes` in the relay's tests, with
`--ignored`), at 2893a99.

| Relays, tangles on each | Loss: visits / offers | Return | Addition | Drain | An addition that visited every tangle |
| --- | --- | --- | --- | --- | --- |
| 20, 300 | 1,160 / 0 | 1,160 / 580 | 3,054 / 830 | 1,587 / 916 | 19,624 |
| 200, 300 | 1,268 / 0 | 1,261 / 634 | 3,600 / 957 | 1,881 / 1,053 | 195,751 |
| 1,000, 30 | 128 / 0 | 127 / 64 | 349 / 90 | 192 / 128 | 94,373 |

Three costs still exceed the tangles that move. A roster change takes a few hashes for every tangle. Each change reads every
session of a gateway once. And each pair of relays exchanges a few small messages: the 1,000 relays simulated 6.5 million events for
an addition and 3.2 million for the first loss after a start, against 55,000 without a change.

## On separate machines

[performance-before-0.2.md](performance-before-0.2.md#operating-a-fleet) has the run. It showed that adding one relay and draining another kept
every reconnect waiting for up to 11 s, because a new roster ended all currentness until every inventory had come. Tangles that keep
their homes now stay current, and a new relay's scan skips what it has yet to fetch. A second run gave 5 s. Five of its relays
started after the load, so only its later phases count.

The rest was the tangles with a changed home, of which nearly every device has one among 20 relays. Letting the two remaining homes
stay current was unsafe: a lagging one could then form a quorum with the new home, which has only its word. They now form a quorum
with each other only. In a third run, the p99 of reconnects during the replacement was 250 ms, and the maximum 1.4 s.

## A drain that never ended

Two fault runs waited 120 s for a drain with one tangle left. In the second, a channel to the draining relay opened every 200 ms, the
delay of an offer: each closed channel made it offer the tangle again, and each fetch postponed its handoff by 2 s. A copy that awaits
its handoff is no longer offered again. No virtual test reproduces the loop.
