# The cost of a reconnect, and reconnects past the capacity

## Problem

In the [first runs of the city](whole-city.md), a connection with 30 feeds cost the fleet 6 to 8.5 ms of its relays' threads. A carrier's return is 300
sessions a second for each relay, so it allows under 3 ms. `bench storm` then showed that one relay served almost nothing at three times its capacity.

All times here are from a VM of 32 cores at a load average of 60 to 160. They vary by up to 2x between runs, so counts say more. No change was run alone on a cluster.

## What one reconnect takes

By the protocol, for 30 feeds among 200 relays:

| | Before | Now | Now, at 300 a second for each relay |
| --- | --- | --- | --- |
| `Open`s, vote requests, votes and answers | 180 | 120 | 120 |
| Writes between relays; 28 more if the feeds have new posts | 160 | 106 | 13 |
| Writes of answers to the device | Up to 28 | 1 or 2 | One in 25 ms |
| Curve operations of the handshake | 5, or 10 if QUIC's answer was 5 ms late | 5, or 10 after 25 ms | 5 |
| Signature checks, if the identity log has the key | 0 | 0 | 0 |
| Graphs that are read for unchanged tangles | Each feed of over 32 members, and the identity log | None | None |

A write with its read and its wake-up took about 65 µs on 40 relays of one machine. The cluster's tunnels take 50 to 100 µs for each packet. An `Open`
takes about 8 µs. So writes are the cost, and the limit of a burst is the handshake's 0.2 ms, the 30 channels' 0.4 ms and the budget's 13 writes: about 1.3 ms.

## Messages

| Option | Outcome |
| --- | --- |
| Ask one voter, by preference one that gets a write anyway | Kept (54c40a6c). With 40 relays at 100 reconnects/s, 165 writes each fell to 125, heartbeats included. A voter that stalls unnoticed costs 250 ms |
| A budget of writes for the frames of reads | Kept, in the same commit. The unit test's 60,000 frames take 4,256 writes and wait 50 ms at most. One machine cannot offer 200 relays that rate, so the gain there is calculated |
| Hold all frames of a busy link for a few ms | Not built. A link has 300 such frames a second in a burst, so 3 ms would merge none. Only reads can wait for 40 |
| Send the device its first answers together | Kept (c0df4c6b). In virtual time, 30 feeds become current in two steps. On QUIC each write also brings two tail probes |
| The `Open` travels through the voter, which adds its vote | Not built. 86 writes instead of 106, but later frames of the channel could overtake the `Open`, and a failed voter would lose it |
| The voter answers the gateway, which compares digests | Not built. About 94 writes, and a fallback whenever a post is in flight |
| One round of votes for all opens of a tangle | Only for retries. A feed gets about six opens a second in a burst, so few would share one |
| The home holds its posts until the vote | Not built. It saves up to 28 writes, but delays the download, which is the p99 |

## Work

| Change | Gain |
| --- | --- |
| The cache of readers covers feeds of any size (b84182c9) | `check_access` had 14% to 27% of the cluster's threads while devices connected. It has 2% in one relay's profile, and had 2.3% in the next cluster's burst |
| A cache of live keys (4ad4aea4) | No identity log is replayed. `answer_client` had 2.6% in that burst. Not timed alone |
| A waiting read runs its channel only when its readiness rises, and a tangle's reads share one verdict (1d971a62) | They had 22% of the threads after 6 of 40 relays failed. Not timed afterwards |
| A feed's broadcast groups are unordered | Nearly every reconnect copied about 13 kB for each feed, twice. Calculated for 200 relays |
| A client waits 25 ms for QUIC if that answered last time | A busy relay computed most handshakes twice. Not timed alone |
| Huge pages | No gain: 1,053 and 965 µs against 1,069 and 947, and 24 MB more |

An index of readers in the store's rows was not needed. Only a revocation ends a key's full access, so the entry in memory can grow by 64 members at a time and outlast grants.

What is left on one relay is flat: a quarter is the handshake, a quarter the transport, and the rest about a dozen cache misses for each channel's start and end.
The 250 µs of 4,000 reconnects a second are little more than the handshake. With eight cores the relay's thread still takes 620 µs, since only key exchanges and writes leave it.
Six times one core would need [an engine and a store for each shard](relay-shards.md). That is not built: a relay of the city needs 300 a second.

## Overload

`bench storm --person-count 1500 --rates 1200,3600,3600,500,500 --step-s 3 --thread-count 6`, on one core. The figures are the reconnects a second that became current during the 6 s at 3,600.

| Design | Goodput | Alternated with |
| --- | --- | --- |
| d9c3842a: handshakes in the order of arrival | 115, 195, 155; under 10 in the last 3 s | The last row: 1,244, 1,150, 822 |
| The newest first, and only once the started ones are read (cf238d18) | 508, 1,062, 592 | The last row: 1,068, 956, 974 |
| The same, and the kernel drops the SYNs of a saturated listener (9345ede2) | Kept | |

In order, every handshake was for a device that had left. With the newest first, accepting and closing the others still took 28% of the thread. Dropped SYNs cost next to
nothing, but their retransmissions make the recovery one or two seconds longer. We first took that gain for noise, since two runs of the second row had reached 1,100.

The queue of setups went the other way. With the newest first and refusals after 3 to 6 s, a cluster's relays refused 600 sessions a second, each after a handshake.
A queued device costs nothing while it stays, so that queue is now served in order, holds 8 s, and pauses the handshakes only then. Our first version paused them at 16 sessions,
which would have made each waiting device dial a further relay every 0.75 s. A setup that another has overtaken frees its slot, so late homes no longer shrink the limit.

| Option for the channels after a `Resync` | Outcome |
| --- | --- |
| A rate at the gateway | Not built. The right one depends on the homes |
| The home acknowledges what it has read | Not built. It needs a new message |
| A window for each home, which any later answer advances | Kept. A connection is read in order, so channels that lack votes hold up no others |

A narrow downlink was remembered for its address, so one device on a poor link limited the first window of everybody behind that carrier. The key is now the address and the device.

Open: a device applies a refusal's delay only to that relay, and the delay does not grow with the queue. Other relays' and the operator's connections compete with the devices' at a saturated listener.
