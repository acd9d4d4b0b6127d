# The CPU and memory of a device

## CPU for a sparse delivery

A daemon spent about 1 ms of CPU for each post that it received, stored and showed. Where 50 daemons share a core, that
sets the latency. One signature and one sync should cost a fraction of it.

A profile of 50 daemons on a loaded machine had no peak: the event loop 56% (signature verification 8%), the disk thread
21% (`fdatasync` 13%), the HTTP thread 21%, page faults under 1%, and no visible graph reloads. There were 15 context
switches a delivery. A process that wakes six times a second probably finds its caches cold, so the wake-ups were the
first target.

`bench city --relays 3 --devices 50 --feeds 375 --posts-per-second 40 --zipf-exponent 0.7 --duration-s 10 --online-s 35
--offline-s 2` on a quiet 32-vCPU EPYC VM, with ext4 without a journal; median (range) of three alternating runs.
The CPU figure includes the devices' publishing and reconnects.

| Change | Commit | µs a delivery | p99 to shown, ms |
| --- | --- | --- | --- |
| Start | 826426e | 976 (966-1,039) | 12.6 (11.2-13.0) |
| Read live events on the device's thread | c38b649 | 939 (877-947) | 12.7 (12.7-12.9) |
| Also write small commits into zero-filled space | 1945400 | 900 (881-941) | 11.9 (11.2-12.3) |

- **Events.** A stream woke its task at every change; the task called back into the device's thread and was woken again
  by the answer. Now the device's thread renders the batch after the commit, and wakes the task once.
- **Zero-filled space** is within the noise here. It is kept for file systems with a journal, where a sync that extends
  a file commits the journal. On journaled ext4 on a loop device, a 500-byte write and its `fdatasync` took 6.9 and
  4.0 ms when appending, and 3.9 and 2.3 ms when overwriting zeros: two runs of 200 on a heavily loaded machine.
  `fallocate` (2.4 and 3.9 ms) and `O_DIRECT | O_DSYNC` (1.7 and 2.2 ms) are not portable, and saved little CPU.
  The padding has two costs. An online backup reads the last segment twice, because it no longer only grows. And a failed
  commit frees the padding, which broke a test that took a disk without free bytes for one that can store nothing.
- **A wrong figure.** One pair of runs on the loaded machine showed a gain of 28%. The quiet machine showed 8%.
- **Not built:** syncing on the event-loop thread would save two wake-ups, about 10% by the profile, but every API call
  and heartbeat would then wait for a slow disk.

A cycle of going offline and reconnecting with 30 feeds and no missed post cost 4.3 ms (one profiled run of 180
cycles). Half was the HTTP calls with which the benchmark drives and watches it. It had no peak either, and is unchanged.

## Resident memory

The target is 15 MB for an idle device with 30 feeds. Most of it is mapped code: the kernel maps 64 KiB around each
fault, so nearly all of the binary becomes resident. Mean peak RSS from `bench city --relays 2 --devices 6 --feeds 45
--posts-per-second 0 --offline-s 0 --duration-s 6`, one run each:

| Build | RSS, MB | Resident code, MB | Heap and stacks, MB |
| --- | --- | --- | --- |
| `opt-level = 3` everywhere | 20.4 | 12.0 | 4.3 |
| **Cold crates with `opt-level = "s"` and one codegen unit; a log filter without regular expressions** | 16.6 | 8.1 | 4.7 |
| `"s"` by default, `"z"` for the coldest, 3 for a list of hot crates, one codegen unit everywhere | 16.1 | 7.4 | 4.5 |

The third build lost, since it gains 0.5 MB and puts calls that were inlined before, such as postcard's `serialize_u8`,
into the ingest profile. `MIMALLOC_PURGE_DELAY=0` saves 0.7 MB more, at the price of system calls when memory is freed.
`panic = "abort"` was not tried, because a panic in one HTTP handler would end the daemon.

The target is missed by almost 2 MB (a later commit measured 16.8 MB). The code is clean and shared between processes; about 5 MB is private. The next
step would be a linker order file that puts the daemon's functions together.
