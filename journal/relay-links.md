# Links between relays

## Problem

Two hundred relays keep 19,900 links. Failure detection must take about 2 s, and healing must not wait for a backoff, but a
handshake costs as much as dozens of heartbeats. A fleet that is short of CPU times out, dials again, and gets slower.

## What was tried

- **Both ends dial, and the later connection replaces the earlier.** A restarted relay must dial, or it would wait for the
  others' retry timers, and a new relay must, since the others do not know it. Under load both handshakes often finish, and
  each replacement closed the link's channels: one `bench fleet` start on a saturated machine logged 70,672 link
  establishments for 39,800 link ends. Now the lower key decides. It drops its own attempt if that has sent no `LinkHello`,
  and otherwise ignores the other's. Later runs logged 42,024 and 43,613, on a less loaded machine.
- **Redial at once after a timeout, from both ends, without a bound.** `bench city` with 200 relays at about 0.1 core each
  made 1.1 million attempts in 400 s and never recovered. The transport now skips abandoned handshakes. The relay also runs
  at most `max(32, N / 4)` attempts, and the higher key waits 3 to 6 s after a timeout.
- **A longer timeout after a false alarm.** Not built: a second partition within the period would miss the 5 s failover.

The bound's own gain is unproven. `taskset -c 0-7 tangle-lab bench fleet --tangle-count 2000`, one run each on a shared
machine, did not reproduce the collapse with either version:

| | Fleet start | Relays that judged themselves isolated | Links lost by timeout |
| --- | --- | --- | --- |
| Without the bound | 13.1 s | 13 | 1 |
| With it | 15.4 s | 0 | 811 |

It stays because it limits the handshake rate by construction. Its cost is that a relay with more silent peers than attempts
tries each less often; a virtual-time test with 50 of 80 silent still heals within 10 s.

## Limit

Heartbeats alone cost a relay 3 to 5% of a core with 199 links on that machine. Two hundred relay processes on one host
therefore need about ten free cores, or a larger `link_timeout_ms`.
