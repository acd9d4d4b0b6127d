# Fan-out under overload

## Problem

The gateway copied each broadcast into every follower's send queue at once, and the event loop then wrote to every
connection before it read again. On a slow core that gave:

- **Ten times the peak.** One iteration made up to 10,000 writes of about 18 µs. A post needs several iterations (read,
  verify, commit, broadcast), so saving it took as long as delivering it: both had a p99 of about 0.5 s.
- **A flood to 1,000 frozen followers.** Each follower got its own copy, up to 1 MiB, so the relay reached 1.5 GB.

A profile showed no hot spot to remove. The kernel had 72% of the time, and 29% was the one function in which a
loopback write wakes its receiver.

## Options

| Option | Result |
| --- | --- |
| A time budget for the transport's writes | Not built. It shortens iterations, but a flood is still copied for each follower, and the simulator would not run it. |
| A log for each feed, with a cursor for each follower | Not built. It cannot put two feeds' posts into one write, which is the only relief when sparse feeds overload the core. |
| io_uring | Not built. System call entry was under 1% of the profile; the cost is in TCP. |
| A TLS record layer of our own, with the keys beside the queue | Not built. It would save a few cache misses a write and most of 8 kB a connection, for security-critical code. |
| **One shared body, a queue of references for each connection, and short turns** | Kept. Feeds above 32 KiB/s use a second queue. |

## Measured

05806ff against b89e801: a quiet 32-vCPU VM, four benchmarks side by side, medians and ranges of three alternating
runs. b89e801 also has huge pages and the other changes to ingest, so these are not the fan-out's gain alone.

| | Before | After |
| --- | --- | --- |
| `bench share --posts-per-s 250`: delivered, p99 | 74 ms (40–113) | 30 ms (23–38) |
| The same: saved, p99 | 62 ms (34–98) | 9 ms (7–11) |
| The same: share of the core | 0.88 (0.85–0.95) | 0.86 (0.83–0.87) |
| `--flood-posts-per-s 2000`: other feeds' p99 | 86 ms (67–126) | 25 ms (22–33) |
| The same: peak RSS | 1,554 MB (1,523–1,591) | 974 MB (955–978) |
| `bench fanout`, saturated: deliveries per CPU-second | 1.67 million (1.25–1.67) | 1.43 million (1.25–1.49) |
| The same, sparse | 55,700 (42,300–61,300) | 60,200 (58,700–65,100) |

That VM was faster than the ones that showed the problem: the old code met 150 ms on it. The pacing changes latency
and memory, and hardly the CPU of a sparse delivery, which is a TCP write either way.

A second comparison, at 0cd0651 on a VM that often waited for its host, was less kind. At ten times the peak the p99 was
67 and 151 ms against 36 to 122, and the core's share 0.96 against 0.88 to 0.97. The flood's p99 was 31 and 180 ms against
65 to 822. So the gain in latency at ten times the peak is not established; the gain in memory is.

## What the pacing costs

Saturated throughput fell. The first guess was that bulk writes ended at 32 KiB, where the old code wrote up to 128 KiB.
Raising that to 60 KiB gave 100 deliveries a write instead of 63, and no more throughput. A profile showed 4.6% in
the function that copies one message and drops its `Arc`. `bench fanout` on the busy VM, three runs on rotating cores:

| | Saturated, million per CPU-second | Sparse, per CPU-second | Held writes over 5 ms, saturated |
| --- | --- | --- | --- |
| No pacing (05806ff) | 1.76 (1.72–1.85) | 52,500 (51,700–56,200) | Not counted |
| Pacing with `Arc` | 1.38 (1.37–1.60) | 50,400 (46,800–50,600) | 25% (3–38) |
| Plain counts, and no hold behind a fan-out | 1.63 (1.47–1.69) | 48,200 (44,700–48,500) | 0 |

The pacing still costs about 8% of the CPU of a delivery. It stays for the bounded memory and the short iterations.

## Coalescing

The transport's hold was 3 ms, rounded up by the poll timeout and extended by long iterations. It is now 2 ms, and the
relay counts its holds. Behind a saturated fan-out, 13 to 15% still took over 5 ms on the quiet VM, so nothing is held
while the node has a backlog. The count includes time in which the process did not run: with half of a core, the mean was 14 ms.

## Heartbeats

At the peak a gateway writes 5,000 deliveries and up to 6,700 heartbeats a second. Their timers are now rounded to 1/128
of the interval, so they share about 85 wake-ups a second. The check of the send queues visited all 10,000 sessions four
times a second, and now visits those that had traffic. The core's share at the peak stayed at 0.22. A longer
interval would lower it, and delay every failover.
