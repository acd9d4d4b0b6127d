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

A cycle of going offline and reconnecting with 30 feeds and no missed post cost 4.3 ms (one profiled run of 180
cycles). Half was the HTTP calls with which the benchmark drives and watches it. It had no peak either, and is unchanged.

### One thread and compact code

On the fleet's one-core hosts the devices' CPU time still set the p99. `strace` showed no waste: a delivery was one
`recv`, `pwrite`, `fdatasync`, `pread` and `writev`, and seven calls that only pass work between three threads. The rest
of the profile was flat, which is what cold caches look like. A writer's first post in a feed also carries its identity
posts, so early deliveries verify several signatures.

The machine was loaded, so each comparison gave a share of 60 daemons on one core to each build, within one run in which
all of them received the same posts. The figures are µs for each stored post; compare only those of one row.

| Change | Before | After | Context switches |
| --- | --- | --- | --- |
| Small commits on the event-loop thread | 636 | 567 | 4.0 to 3.0 |
| The event loop as a task of the HTTP server's runtime | 567 | 545 | 3.0 to 2.4 |
| Fat LTO and one codegen unit, instead of thin LTO and 16 | 542, 454 | 470, 389 | |
| The daemon's functions linked together | 389 | 376 | |
| Lost: glibc's allocator instead of mimalloc, which had 6% of the profile | 545 | 629 | |

All of it, with one commit a post (below), on the quiet VM: 50 daemons on one core, `bench city --relays 4 --devices 50
--feeds 375 --posts-per-second 20 --zipf-exponent 0.7 --online-s 35 --offline-s 5 --duration-s 25 --round-trip-ms 40`,
three alternating runs.

| Commit | µs a delivery | p99 to saved, ms | p99 to shown, ms | p99 of a reconnect, ms |
| --- | --- | --- | --- | --- |
| 8916a1c | 781 (779-784) | 139 (139-147) | 142 (139-152) | 236 (231-236) |
| 0e3e1fc, one codegen unit | 599 (592-624) | 92 (88-94) | 105 (101-105) | 199 (197-212) |

- **Inline commits** were rejected earlier because a slow disk would stall the API. Here they left the thread after a
  disk job of 50 ms, so only the first commit on a stalled disk did. 7c3e7ff removed them again, and gave up their gain,
  so that a node's thread never waits for the disk.
- **A wrong guess:** that the threads were most of the cost. Removing them gained 14%, and the compiler flags as much.
- **The sync is the floor.** A 350-byte overwrite and its `fdatasync` cost 236 µs of CPU and three waits on ext4 without
  a journal, and 153 µs and two waits with one, on a loop device. `O_DSYNC` cost 239 and 166, and `O_DIRECT | O_DSYNC`
  215 and 150: too little for aligned, unportable writes.
- **What is left,** after the first two changes: the kernel 43%, signatures 12%, reading the post back and rendering it
  10%, receiving 10%, the graph 7%, the event stream 5%. Keeping the last posts in memory would save about 3%, which this
  method cannot resolve. A reconnect's profile is as flat, and gained only from the changes above.

## One commit for each own post

A post took three commits: its own, and one for each receipt. `?wait=saved` awaited the last, and each rewrote the
tangle's outbox record, about 1,000 bytes of garbage a post in all.

| Option | Outcome |
| --- | --- |
| Write the record a second after the last receipt | Not built. A killed daemon forgets that posts are saved, and a rare post still costs 400 bytes |
| Receipts only in snapshots | Not built: the same loss, for longer |
| "Saved up to index N" in a side file | Not built. It is wrong once damage or a restore has shortened the log |
| **Receipts in a side file, synced within 2 s; only a lower bound in the log** | 150 bytes a post instead of 1,143, and one commit |

A receipt names a post and proves itself, so a side file that is older or newer than the log misleads nobody. The price:
after a crash, the start loads the graph of each feed that the device posted to in that run.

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

That still missed the target by almost 2 MB, with 8.1 of 8.6 MB of code resident. A daemon runs about half of it, so
`benchmarks/trace_functions.py` records which functions, and `crates/tangle/build.rs` has the linker put them together.

| Build | RSS, MB | Resident code, MB |
| --- | --- | --- |
| Fat LTO, one codegen unit | 15.6 | 8.1 |
| Fat LTO, 16 codegen units, ordered | 14.1 | |
| **Fat LTO, one codegen unit, ordered** | 12.7 | 5.0 |

On the quiet VM, three alternating runs gave 16.7 MB (16.5-16.9) at 8916a1c and 13.4 MB (13.3-13.5) with the last build.
A symbol's hash changes with every build, so the list has a wildcard in its place, which also pulls in unused instances of
generic functions. Run the script again after large changes; a stale list only loses part of the gain.

## Removed again

The linker's function order needed a traced list of 2,135 symbols, which each rename made stale without any failure, and
a linker script that some linkers refuse. It was deleted, with the relay's restart for huge pages, whose gain over many
feeds was within the noise ([ingest.md](ingest.md)). Link-time optimization and a single codegen unit moved to the `dist`
profile, because they made the README's first command compile for about four minutes.

## After the paged store

`bench city --round-trip-ms 40 --duration-s 8`, 100 devices on the quiet VM; medians of three alternating runs. The last
two builds shared the machine.

| `--release` with | Build, s | Devices' CPU, s | RSS, MB |
| --- | --- | --- | --- |
| No LTO, 16 codegen units (75e18b5) | 61 | 23.1 | 24.5 |
| Thin LTO, 4 units (26515e2, like the next two) | 65 | 23.1 | 22.0 |
| Thin LTO, 1 unit | 143 | 22.2 | 21.4 |
| The same, with `opt-level = 2`, and `"s"` for the device | 113 | 22.9 | 21.0 |

The guess that the missing LTO explained the higher CPU time was wrong for thin LTO. A profile of live deliveries has no peak:
the commit 22%, the HTTP server 13%, reading and rendering the event 8%, signatures 5% for posts and 3% for receipts. One
of short catch-ups differs mainly in 10% for signatures. Halving the cost would need many small cuts, or showing a post
before its sync.

mimalloc keeps freed pages for a while. Catching up on three weeks (`bench aged-device --day-count 2`, one busy run each)
peaked at 122 MB with its default delay, 99 MB with 20 ms and 81 MB with none, for 10.6, 10.9 and 11.0 s of CPU. The daemon
uses none, and closes its graphs once a large sync has ended. `bench pairing` then left it at 30 MB after 100,000 posts,
where it had stayed at 44 MB after 200,000. About 17 MB are mapped code.

## With encryption and second copies

A `--release` daemon of 2d3c0c7f had 30 encrypted feeds, three local relays and one event stream, and got a post every 30 ms. The machine ran twice
as many threads as it had cores, so only the counts and the ratios carry over. CPU is the range of three passes.

| For each | CPU, µs | Times the floor | System calls | `fdatasync` | Context switches |
| --- | --- | --- | --- | --- | --- |
| Delivery | 1,254 to 1,553 | 6.5 | 21 to 27 | 1 | 10 |
| Own post, until saved | 3,007 to 3,168 | 16 | 59 | 2 | 20 |
| Empty reconnect, with two API calls | 3,917 to 4,460 | 20 | 95 | 0 | 15 |

The floor is about 200 µs here: 163 were measured for a wake-up, a write and its sync, and 36 are added for a signature. The targets are 2, 6.7 and 6.7
times the floor. 90e0eba8 made 21, 62 and 97 system calls, so the second copies added none.

| Share of the samples, with call graphs | Delivery | Own post | Reconnect |
| --- | --- | --- | --- |
| The disk thread; of that, `fdatasync` | 24%; 11% | 17%; 7% | |
| The HTTP server and its runtime | 19% | 24% | 27% |
| The node's flush, without signature checks | 19% | 22% | 23% |
| Reading and rendering the post | 12% | 8% | |
| Signatures and key agreement | 6% | 6% | 6% |

No single gap is worth more than a tenth, so local changes cannot reach the targets. `strace` and the profiles showed three kinds of waste. Each
change below had a daemon of its own in one run, which gave them all the same posts, beside two unchanged daemons. The cells are the mean µs of four
passes, and system calls. The load was higher still, the floor about 240 µs, and the two unchanged daemons differ by up to 8%.

| Change | Delivery | Own post | Own post with an idempotency key |
| --- | --- | --- | --- |
| None | 1,226 and 1,250; 21 | 4,323 and 4,271; 60 | 4,412 and 4,089; 63 |
| **The event cursor's write waits for the commit of a post that is being verified** | 1,121; 16 | 4,299; 61 | 4,212; 63 |
| Not kept: one disk job writes the receipts and zeroes the copy | 1,222; 21 | 4,125; 56 | 4,045; 58 |
| **The audit no longer verifies each receipt again** | 1,295; 21 | 4,168; 60 | 4,109; 63 |
| Lost: zeros fill the last block of `copies`, so that its length seldom changes | 1,200; 21 | 4,248; 61 | 4,236; 63 |
| All four | 1,096; 16 | 4,025; 56 | 3,964; 58 |

The two kept changes save about 9% of a delivery and at most 3% of an own post, which leaves them at 4.7 and 17 times the floor. A reconnect is unchanged. The first change helps only
if the next post comes before the daemon's next timer. The third is within the noise here, and was 1.8% of the profile. The padding might pay on a file
system with a journal, which was not measured.

The shared job failed `a_post_is_saved_only_with_its_file_and_a_later_post_overtakes_the_upload`. With its timing, the relays stored no new slice for
3 s of the upload that resumes after the restart, and the post was saved after 16 s instead of 13. That pause was not traced.

Downloading 300,000 encrypted posts of 200 bytes wrote 232 MB for a store of 143 MB. The log was written once (120 MB), the rows 3.9 times (65 MB)
and the index 6.7 times (42 MB). The excess is thus in the two trees. We guessed that merging runs at a size ratio above 2 would halve it. Two downloads
each wrote 247 and 234 MB at a ratio of 2, 200 and 232 at 3, and 222 and 223 at 4. That is too little for the additional runs that reads would visit,
so the ratio stays. Rows that are replaced between flushes are the next suspect.

Callgrind gave no instruction counts, because the daemon did not stay up under it. A run without the pauses was meant to show the cost of cold caches,
and was lost in the machine's load.

## Publishing during a download

On the busy link, a post is saved in 400 to 500 ms while a large feed downloads. The gateway's socket held 120 to 240 kB,
where the link holds 62 kB, and its round trip varied from 110 to 270 ms. With 1% loss, one ordered stream needs such a window
to stay full, so a smaller one would trade this delay for the download's time. A second stream has not been built.
