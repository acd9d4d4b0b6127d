# Making one run of the city benchmark count

A run on 1,000 machines cannot be repeated, and each second of it costs 1,000 core-seconds. The first version of
`bench city host` gave one set of percentiles for a whole run, no history for the checker and no partition. Convergence
was read from the timeline by eye. This entry lists what replaced that. Unless it says otherwise, a figure is from one
run on a shared 32-core VM, with each host in its own network namespace.

## Setup

Setup took 64 to 103 s on 100 and 200 machines. One member uploaded each feed's root and grants, and the others
downloaded them. By arithmetic, a thread of 2,000 writers is about 260 kB of identity roots, so one home sent 520 MB.
A missing host also left every feed of which it had the first member empty, which failed all other hosts.

| Option | Outcome |
| --- | --- |
| Write the relays' stores in advance | Not built: it removes the uploads, and the downloads are the cost |
| Each device imports its feeds | Not built: 450,000 signatures for each host, about 10 s at 22 µs |
| Each device's store gets the posts that the tool has just signed, unverified | Chosen. One host of the 40,000-device plan took 14 to 24 s on one contended core. The slowest of 57 one-core machines took 27 s with 3,000 devices |

The state at the start of the load is the same, and `bench new-device` measures the download. The remaining profile is
flat: 54% in the tool, which signs up to 40,000 identity roots and builds the grants, and the rest in the daemons.
Planning 40,000 devices, 300,000 feeds and 750,000 posts takes 1.2 s. The tool peaked at 250 MB with a 60 s plan.

## A history in 35 kB a host

The fetch from 1,000 machines allows 67 kB each. A history has the 200-byte text of each post, and 52-character IDs.
General compression cannot shrink those, but the plan determines most of them, so a host replaces each string that
equals a planned one by a name, and then uses zstd. Anything unexpected stays verbatim, so packing hides no error. Each
host keeps only its own people's signed posts. With 1,000 devices and 150 s, a file had 20 kB of measurements and 5 to
19 kB of history. The 40,000-device plan samples 230 feeds, among them 31 threads with 59 races.

The checker's convergence check assumed that writes stop. Pausing the sampled feeds would have eased the workload, and
returning devices would still have changed the digests. An interval with writes now requires all earlier posts and
`is_current`, and only the one after the load requires equal digests. Removing one post from the timelines after a
partition made five checks fail.

## Wrong guesses

| Guess | What happened | Fix |
| --- | --- | --- |
| Substitutes cover for a relay that never starts | Two empty homes cannot tell a new network from lost disks. With 1 of 5 relays missing, no device ever became current | The first hosts send the operator's bootstrap. Only `missing_host` remains |
| A thread for each pending reconnect is cheap | The wait returns at once while the device is offline. In a 600 s partition on 75 machines, polling took up to 230 CPU-seconds a host, and three hosts never finished | One waiter for each device, and requests in their scheduled order. With 205 pending reconnects in a 35 s partition, a host used 1.75 CPU-seconds |
| Subtracting offline time isolates a fault's convergence | The backlog device's other posts waited behind its 40,000, so three faults all reported 5.1 s | That device takes no part in earlier healings |

## The tool's own CPU

It uses 2 to 3% of a one-core host, a tenth of what the 50 devices use. The HTTP client started a thread to resolve
`127.0.0.1` for every request. Without that, three alternating 15 s runs with 50 devices took 0.58 to 0.63 CPU-seconds
instead of 0.73 to 0.75. About 40% of the rest is in the kernel, mostly to wake the thread that timestamps each event.
Reading events in batches would remove that, and the timestamps with it.

## 200 relays on one machine

With 200 relays, 300 devices had worked on one machine and 2,000 had collapsed. A run of 2,000 on the shared VM still
failed, for two reasons outside the product. The kernel's autogroup scheduling gave all 2,200 processes one share beside
the other jobs, about 4 of 32 cores. And the tool opened the event streams one by one after the clock had started, so
the first requests were 7 s late. `bf8faf3` opens them during setup.

These runs alternated on a 32-vCPU VM with no other work, with `--relays 200 --link-timeout-ms 30000 --devices 2000
--feeds 15000 --posts-per-second 250 --zipf-exponent 0.7 --online-s 35 --offline-s 5 --duration-s 15`, without LTO.
Every run that finished was correct. Latencies are p99.

| Build | vCPUs waiting for the host | Schedule lag | Reconnect | Saved | Shown |
| --- | --- | --- | --- | --- | --- |
| `fab06f2` | 771 s | Stopped after 85 s | | | |
| `fab06f2` | 310 s | 3,255 ms | 4,654 ms | 4,705 ms | 4,268 ms |
| `fab06f2` | 379 s | 1,610 ms | 2,797 ms | 3,255 ms | 3,186 ms |
| `7c0985f` | 764 s | 2,111 ms | 2,985 ms | 3,748 ms | 3,589 ms |
| `7c0985f` | 504 s | 245 ms | 1,000 ms | 1,915 ms | 1,794 ms |
| `7c0985f` | 1 s | 6 ms | 500 ms | 684 ms | 641 ms |

The host's contention varies more than the builds do, so the table shows no gain. It shows that the run no longer
collapses: the first version's download of the threads is gone, though that was not tested as the cause. The devices
used 12 cores, about 1.1 ms a delivery, and the relays 4. The best run missed the saved and shown targets with the machine half idle. We suspect the one disk that all
processes sync: in one of five samples of a run with 1,000 devices, 779 threads were waiting for it. A profile of the relays
during setup was flat, with 42% in the kernel on the event loop's sockets and wake-ups.
