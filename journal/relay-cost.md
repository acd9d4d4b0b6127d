# A relay's CPU and memory

## Problem

At 75e18b5, `bench share` held 10,000 connections, 300,000 subscriptions and 70,000 tangles in 919 MB, and made 10,000 to 16,000
deliveries per CPU-second. The targets are 300 MB and 40,000, or 70,000 with 90% of the devices in the background.

The machine is a 32-vCPU VM. On a busy one, times varied twofold between runs, so only memory and shares of a profile compare.

## Roofline

The peak has 5,000 deliveries a second, but a device in the foreground also needs a write every 1.5 s. Almost no two deliveries
can share one. On the quiet VM a bare encrypted write took 18 µs (15 to 22), including the receiver's side of loopback.

| Devices | Writes/s | Limit at 18 µs a write | At 9 µs | Measured, three quiet runs |
| --- | --- | --- | --- | --- |
| All in the foreground | 10,100, half of them heartbeats | 27,500 | 55,000 | 23,300 (21,000–24,800) |
| 90% in the background | 2,280 for 4,000 deliveries | 97,000 | 195,000 | 48,400 (47,800–59,100) |

In the foreground the kernel has 78% of the profile, so 40,000 needs faster writes or fewer heartbeats. In the background the
writes are half of the cost.

| Idea | Result |
| --- | --- |
| Noise sessions instead of rustls ([transport.md](transport.md)) | The program's own share fell from 23% to 16% |
| Timers in one list for each slot, instead of a heap | The heap's `pop` had 3% |
| Huge pages | 15,700 and 17,200 deliveries per CPU-second against 16,700 and 18,600, side by side. A first pair of runs had shown a gain of 70%, which was noise |
| The load generator off the relay's core | A change of the benchmark. Its threads had preempted the relay, and context switches took 8% to 27% |
| Heartbeats every 1.9 s | Not built. It would save about 12%, and leave a device 0.2 s instead of 0.6 before it dials another relay |
| A device's heartbeats every 30 s | Not built. It would save about 7%, and a device that was suspended for up to 90 s would trust its old connection |

## Memory

Two heap profilers, heaptrack and a sampling allocator, found these. Each row is one run, with the rows above it.

| Change | Peak RSS, MB |
| --- | --- |
| None | 919 |
| Subscriptions in slabs with 32-bit indexes; a cache of small feeds' readers; small graphs closed, oldest first | 805 |
| Graphs closed when the next one opens, not once a turn; the cache filled at each commit; Noise | 512 |
| Cold graphs limited by bytes; queues that shrink; an unchanged `Open` answered at once | 382, about 25 of them the profiler's |
| Slabs in segments; key proofs kept encoded | 282 |

- **Closing graphs alone moved the cost.** Each `Open` then replayed a graph for its read check, one turn opened 15,000, and 512
  devices timed out. The cache of readers removed those, and a reconnect fell from between 1.5 and 1.8 ms to 0.8.
- **A fixed limit of 256 small graphs cost ingest.** Each of its 10,000 feeds was opened again: 29.4 µs a post against 25.3, side by side
  on the busy machine. So cold graphs get the memory that the tangles leave, which with 10,000 tangles is most of it.
- **Smaller caches did not help.** With 32 MiB of pages and 8 MiB for each index the peak was 500 MB instead of 512.
- **A doubling vector costs twice.** The allocator kept the old copies of two 20 MB slabs through the quiet load.

Feeds with hundreds of members still fill the graphs' whole budget: 2,000 feeds of 150 readers took 540 MB.

## Small fleets

In `bench city` a post has 40 to 70 followers, and costs three verifications, commits and receipts, so the writes are a fifth of the
profile. No function of the program has over 4%. Against 8faa72f, side by side, the kernel's time was equal and the program's had nearly
doubled. QUIC was the largest new part, since a device in a busy feed stayed on it. The rest was spread over votes,
paged graphs, allocation and the lack of link-time optimization.

Devices now leave QUIC despite live posts, and a gap remains. Deliveries per relay CPU-second in
`bench city --duration-s 22 --round-trip-ms 40`, in three runs side by side on the busy machine:

| Build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 8faa72f, with link-time optimization | 14,300 | 16,500 | 17,300 |
| Now, `--profile dist`, with it | 11,400 | 14,400 | 14,400 |
| Now, `--release`, without it | 10,700 | 13,700 | 13,700 |

In six earlier pairs, `--release` made 21% to 36% fewer than 8faa72f. Allocation has 11% of the program's time, and no caller over a
twentieth of that.
