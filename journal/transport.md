# The transport

[fast-start.md](fast-start.md) later replaced TLS with Noise, and added QUIC.

## Problem

A relay holds 10,000 mostly idle connections and its cost is writes; a device must be nearly free when idle; and a
reconnect is counted in round trips. The protocol logic is one state machine, so the transport only has to feed it.

## Choices made without building the alternative

- **mio and rustls directly, not tokio or QUIC.** With one node on one thread, a task for each connection would add a
  channel hop to every frame and hide the moment at which a batch of frames is complete. Earlier measurements had
  untuned quinn at half the deliveries and four times the memory of rustls.
- **A cleartext version preamble, repeated in ALPN.** ALPN alone fails with an alert that does not carry the server's
  version, and a first frame would fail if a later version changed the TLS parameters. The preamble costs no round trip.
- **No resumption.** TLS 1.3 resumption saves no round trip without early data, and early data can be replayed.
- **ring.** It needs only a C compiler. rustls deprecates it for lacking post-quantum key exchange, which relay-readable
  posts make a small loss today. Changing the provider is local to `tls.rs`.
- **rustls's buffered API.** The unbuffered one would save a 4 KiB buffer per connection, but has no exporter.

## Measurements

`tangle-lab bench transport`: 8,000 loopback connections and 300-byte frames. The VM's 32 cores were shared with builds
(load average 11 to 80), so trust the CPU figures more than the latencies. Ranges are over at least three alternating runs.

A server completes 2,500 to 3,300 handshakes per CPU-second. An idle connection takes 8.4 kB at each end. One frame per
write gives 44,000 to 59,000 frames per CPU-second. An idle device with 30 feeds takes 0.02% of a core
(`bench city --posts-per-second 0 --offline-s 0`).

**Coalescing delay**, at 200,000 frames/s over 200 connections, before buffers were reused:

| | Frames per write | Frames per CPU-second | p50 latency |
| --- | --- | --- | --- |
| None: only what one iteration batches | 1.8 to 2.2 | 200,000 to 206,000 (the core is full) | 1.9 to 3.5 ms |
| 3 ms while the loop is over 50% busy | 4.0 to 5.4 | 258,000 to 308,000 | 3.9 to 5.5 ms |

Without the delay the loop spends a whole core at any such rate, since it writes as often as it can. The delay frees a
quarter to a third of it. It applies only to a connection that was written in the last 3 ms, so sparse traffic is unaffected.

**Reusing send queues.** The first version freed a connection's queue after each write, to keep idle connections small.
At 1,000,000 frames/s it sometimes fell behind, with a p50 of 45 to 500 ms.

| | Page faults in a run | p50 at 1,000,000 frames/s |
| --- | --- | --- |
| Free each queue | 44,000; 247,000; 291,000 | 4; 91; 45 ms |
| A pool shared by all connections | 44,000; 44,000; 46,000 | 4; 4; 7 ms |

The slow runs are those with the extra faults, which fits the allocator returning the queues' pages after each round.
With only 200 connections open both versions had the same faults, and the pool nearly got removed as useless.

## What failed

`bench city --relays 200 --devices 2000` on one busy machine never finished. Each relay had about a tenth of a core,
links passed their 2 s timeout, and the logs show over a million failed attempts to redial: the handshakes sustained the
overload. A listener now skips a handshake whose client has already closed; that has a test, but the run was not
repeated. With `--link-timeout-ms 30000` and 300 devices, 200 relays pass on 12 cores.

An address-override table in the transport (`c73571e`) was removed again: the relay's `peer_addresses` does the same by key.
