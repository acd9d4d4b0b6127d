# 10,000 devices lose their gateway

## Problem

`bench share --relay-count 5 --feed-count 30000 --fault freeze` took 5.1 to 5.5 s. Up to 3 s were detection. A kill,
which needs none, still took 3.4 s, so the four remaining relays were short of CPU.

## Detection

| Option | Result |
| --- | --- |
| More frequent heartbeats | Not built. They are already more than half of a gateway's writes at the peak. |
| A timeout of 2.1 s instead of 3 | The load generator did this at first. On an overloaded machine it made 16,096 moves for 10,000 devices. |
| **Dial after 2.1 s, and move only if the gateway is still silent when another relay answers** | Kept. 10,865 moves in one run on the same machine, and exactly 10,000 on a quiet one. |

A device whose own network stalls completes no handshake either, so it keeps its connection until the 3 s timeout.

A gateway that finished the handshake and then sent no `Welcome` held a device for 4 to 6 s. That wait is now 0.75 to
1.1 s, and doubles with each replacement. Sending `Hello` on two connections would never abandon a gateway that was
about to answer, but needs a second session in the device, and was not built. The cost is one needless move for a device
whose identity's home has just frozen.

## CPU

The first guess was the handshake. It had about a fifth of the event loop's time. Most of the rest was cache misses in 30
channel opens, spread over a dozen tables.

| Change | Evidence, from profiles on a busy VM |
| --- | --- |
| Replication's tangles in an `IndexMap`, and the durable count cached beside the checkpoint | B-tree searches fell from 10.4% of the samples to 5.6%, and the hash lookup that replaced them took 3.6% |
| An unchanged channel is answered at once, and broadcast groups are vectors | With huge pages, B-tree searches fell to 1.6% |
| The handshake's signature is verified by curve25519-dalek instead of ring | ring's verification had 5.6% of the event loop |
| Idle channels at the home take a compact form, and the buffer pool keeps 16 MiB instead of 64 | Peak RSS under a flood fell from 1,035 to 930 MB, one run each |

The shared machine's timings varied too much to time these changes one by one. Together with the earlier detection,
huge pages and the paced fan-out, on a quiet VM (05806ff against b89e801, three alternating runs):

| | Before | After |
| --- | --- | --- |
| Freeze until all 10,000 are current | 4.24 s (4.07–4.95) | 3.04 s (3.03–3.07) |
| 10,000 first connections to one relay core | 7.4 s (6.6–8.0) | 5.4 s (5.3–5.6) |

A second comparison, at 0cd0651, gave 4.18 s (4.01–4.63) against 3.03 s (3.03–3.34) for a freeze, and 2.56 s (2.31–3.10)
against 2.22 s (1.93–2.29) for a kill. The peak RSS of a relay's share fell from 885 MB to 776 MB.

## Memory

With 70,000 tangles and no device, a relay had about 500 MB: 256 MB of cached graphs, and the indexes and the allocator's
slack. The devices added 380 MB, of which TLS takes 84 MB and the rest is mostly the state of 300,000 channels. Halving
the graph cache would be the largest saving, and was rejected: a city relay's shared feeds do not fit it even now.

## What went wrong

- The compact form first forgot which entries both ends share, so an upload with references closed its channel. Two
  tests caught that. The code that compacts now names every field of a channel.
- An upload that waited for its graph to load was dropped if its channel was compact. No test had both conditions; a10c2d1
  fixed it, and a test now has them.
- The load generator spent 29% of its threads on counting its own progress.

## Long outages

`bench outage --outage-s 600` cuts real processes off with nftables. No backoff delayed healing: a connection is replaced
after 2 or 3 s of silence and an attempt after 3 s, so none lives long enough for its TCP timers to back off far.
Two runs on a busy VM, on an earlier and on the final build, converged in 1.7 and 0.6 s after a partition, 1.5 and 0.8 s
after a one-way cut, and 2.3 and 1.3 s after a blackout.
