# A reconnect in one round trip

## Problem

On a packet-level link with a 40 ms round trip, a reconnect took 129 ms with 20 missed posts and 317 ms with 1,000. The
limits are 41 and 82 ms. TCP, TLS and the request took a round trip each, and slow start took about four more.

## The handshake

TLS early data was not built. rustls keeps its tickets in memory at both ends, and a device already knows each relay's key
from the roster. Noise IK (snow) encrypts to that key, and runs over any byte stream. So one handshake serves TCP, QUIC and
WebSocket, and a connection can change between them.

The first draft refused replays by a timestamp and a cache. It was dropped before it ran: a flight from a device whose clock
is ahead becomes valid later, after the relay has already acted on it. A single-use ticket needs no clock, and one bit.

## The path

| Design | Commit |
| --- | --- |
| TCP and TLS | 75e18b5 |
| Noise IK on TCP, which is also the fallback | `bench mobile --tcp-only` |
| Noise IK on TCP Fast Open | 8947b82 |
| Noise IK on QUIC | d7c0bd0 |
| **Noise IK on QUIC, and then on TCP** | Chosen; measured at da2da10 |

Median reconnect in ms, with 20 / 1,000 missed posts, by `bench mobile` on a 32-core AMD EPYC VM. TCP used BBR. The last two
rows are medians of three alternating runs. The TLS figures for the busy and poor links are from one run beside builds.

| | Good | Busy | Poor |
| --- | --- | --- | --- |
| TCP and TLS | 129 / 317 | 324 / 954 | 1,690 / 7,740 |
| IK on TCP, after unanswered datagrams | 98 / 287 | 255 / 879 | 1,867 / 7,779 |
| IK on TCP Fast Open | 90 / 277 | 224 / 854 | 1,032 / 7,525 |
| IK on QUIC, and then on TCP | 47 / 102 | 123 / 629 | 624 / 6,871 |

Fast Open still takes two round trips. A SYN holds one segment, and a request for 30 feeds takes two or three. It does nothing
about slow start, and Linux enables it for servers only by a sysctl, which volunteers would have to set.

The sender's costs are from one run each of `bench transport`, in a development build on a busy machine. The QUIC row used `--early` with 400
connections and TCP blocked, and the others 3,000 connections. Memory is the mean of both ends.

| | Connections per CPU-second | Idle connection | Frames per CPU-second: one a write / 1,000,000 a second |
| --- | --- | --- | --- |
| XX on TCP | 7,900, with part of the key exchange on other threads | 1.3 kB | 55,000 / 1,335,000 |
| IK on QUIC | 2,700 | 19.4 kB | 30,000, with its tail pings / 449,000 |
| IK on QUIC, and then on TCP | 1,650 | 2.7 kB | 70,000 / 1,092,000 |

A relay has 5 reconnects and 5,000 deliveries a second, and 10,000 idle connections, so the dearer start is the smaller cost.

NATs also forget an idle UDP flow well within the 105 s between a background device's heartbeats. So QUIC carries the
catch-up, and TCP the hours after it. Opening a second session on TCP would repeat the authentication and all `Open`s; moving the
byte stream costs one 42-byte message.

QUIC's packets have a checksum instead of TLS, because the stream is already encrypted.

## The first window

A fixed window that holds 1,000 posts would overflow the poor link's 40 kB queue several times over. A remembered rate is
missing after a restart, and wrong in another network. The spacing of the device's own first datagrams is always there. It
measures the uplink, so behind a 50 Mbit/s uplink and a 400 kbit/s downlink about 200 of 250 packets overflowed. The relay
therefore remembers such an address for ten minutes.

## Loss

The first datagrams are sent twice. With one ping after the last data, the p99 of 100 short reconnects on the poor link was
2,046 ms, on a busy machine. With two pings, and retransmissions sent twice, the slowest of 120 was 1,440 ms on a quiet one. The
two changes were not measured apart.

## What failed

- Tail pings before the relay's answer were padded to whole datagrams. A short reconnect uploaded 14 kB, and now 11. TLS took 4.7.
- The client assumed a smaller stream window than the relay had. Quinn never raised it, and uploads stopped at 32 KiB.
- At 32 kbit/s the transfer delayed the SYN, whose timeout then ended a working connection.
- Any 16 KiB postponed the move to TCP, so a device in busy feeds stayed on QUIC for two minutes.
- Where UDP is dropped behind a narrow link, the datagrams delayed the SYN until another relay's attempt won: the 1,867 ms
  above. After TCP has won once, the SYN now goes first.
- The end of QUIC's handshake counted as proof of the address. Without packet keys, one forged datagram can complete it.
