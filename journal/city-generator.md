# A load generator that can be the city

## Problem

The city has 2 million connections, 8 million keys, 300,000 encrypted feeds and 56 million memberships. Device processes take
about 32 MB each, so `bench city` reached a few thousand. The load generator reached 10,000 connections, but on one host, with
plaintext feeds, one key a person, posts that a feed's owner uploaded, and one fixed checkpoint. It built the whole population in one
process, which extrapolated to 44 GB.

All figures below are single runs on a 32-vCPU VM with a load average of 70 to 165. CPU times and sizes are usable; wall times are not.

## How a host derives only its share

A device needs each feed's checkpoint and epoch. Both depend on every member's identity log and envelope.

| Option | Outcome |
| --- | --- |
| Members at random over the whole city | Not built. A host's 67,000 people are in nearly every feed, so each host would compute all 56 million envelopes |
| Hosts exchange checkpoints and epochs | Not built. Reconciliation and references need the graph too, and the check needs every other host's posts |
| Each feed has all of its members in one **district** of 10,000 people | Chosen. Gateways and homes are still random, so a relay sees the same load. Author and follower share a clock, and the expected posts are known |

The price is that a partition never separates an emulated feed's members from each other. The device processes cover that.
A district is a process, which also keeps it under 20,000 open files.

## How much of a device is emulated

| Option | Outcome |
| --- | --- |
| A `DeviceNode`, or an `Engine` and a `Store`, for each device | Not built. Each would hold the 9,000 members of its own feeds, and a million deliveries a second would each be verified |
| One `Graph` for each feed, and a prefix of it for each device | Chosen. The shipped checkpoints, references and `Reconciler` work on a prefix of a graph. The dialer and the timeouts are the device's own |

The channel's state machine and the order of a session's steps are the generator's, because the device's depend on its store.

The transport kept one session ticket and two address tokens for each server, and one failure of QUIC paused it for all
connections. With thousands of devices on a transport, concurrent reconnects would have paid a round trip that real devices do not. A
transport with `select_outbound_key` now pools tickets and tokens. We did not measure the difference.

## Setup

The relays get the feeds through the protocol. Writing their stores directly would make each relay host derive most of the
city's people, and would have to follow every change of the relays' records.

One district on six relays stores as many memberships as one relay of the city does:

| One district: 10,000 people, 1,483 feeds, 281,137 memberships, 2.2 million entries | Measured | For each device |
| --- | --- | --- |
| Signing, on four shared cores | 30 s | |
| The generator's CPU time for signing, uploading and connecting | 137 s | 14 ms |
| The generator's peak RSS, nearly all before the first connection | 2.5 GB | 254 kB |
| The relays' CPU time in the setup | 549 s | 55 ms |
| The relays' disks, of which 60% are graph rows | 5.1 GB | 6 kB for each membership and home |
| The generator's CPU time under a steady load, from 2,000 people at five times the city's rates | 0.07 cores | 35 µs a second |

The old generator took 24 kB a device, without graphs or keys.

**Extrapolated to the city:** 30 device hosts have up to 7 districts, so 18 GB and two minutes of their 8 cores. Each of 200 relays needs 550
CPU-seconds and 5 GB, so the setup takes about 10 minutes with one core for each relay, if the network moves the 500 GB in that time. A second setup took the
relays 626 CPU-seconds. The steady load takes about 70 cores of generators at most; in the storms below, a district took 0.7 cores. Disks of 32 GB hold four such relays with room for compaction, and not seven.

## What failed

| Guess | What happened | Fix |
| --- | --- | --- |
| Two receipts end the setup | The third homes lagged, and 300 devices began 3,949 reconciliations to upload the feeds again | The setup waits for three |
| A post below the checkpoint is a duplicate | A home that lacked it got it from another home first, and sent it as a live post | Only shared entries count |
| One thread serves a district, and a connection is complete at its `Welcome` | The thread fell behind on handshakes. The relays saw a slow network and shed its devices, whose reconnects kept it behind: 54,000 disconnections in three minutes, and no end | Four threads, 64 first connections each until they are current, and no moves before the load. The setup then ended in 38 s |
| A `SlowRelay` refusal can be a flag | The refusals of the setup moved thousands of devices at the start of the load. Six relays on under four cores then refused 3.2 million requests and did not recover in three minutes, also for the device processes | Devices wait between moves and avoid the relay, as real ones do. See below |

## A district on starved cores

With about three cores for six relays, 10,000 people failed: 2,557 devices left their gateways in the first second, followed by a storm of 48,000
disconnections, 1.3 million resyncs and 540,000 refusals. The same run passes on an idle machine, without a disconnection. So the cause was the relays'
shedding under a lack of CPU, which [the whole city](whole-city.md) then showed too.
