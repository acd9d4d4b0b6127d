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

Saturated throughput fell, probably because bulk writes ended at 32 KiB, where the old code wrote up to 128 KiB. They now
end at 60 KiB.

## Coalescing

The transport's hold was 3 ms, rounded up by the poll timeout and extended by long iterations. It is now 2 ms, and the
relay counts its holds. They average 2.3 to 2.9 ms. On a machine that gave the relay half of its core they averaged
14 ms, because the count includes time in which the process did not run.

## Heartbeats

At the peak a gateway writes 5,000 deliveries and up to 6,700 heartbeats a second. Their timers are now rounded to 1/128
of the interval, so they share about 85 wake-ups a second. The check of the send queues visited all 10,000 sessions four
times a second, and now visits those that had traffic. A longer interval would save more, and delay every failover.
