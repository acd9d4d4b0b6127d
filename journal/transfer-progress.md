# Progress by acknowledgements, toward a fixed target

## The problem

Commands guessed from traffic whether a transfer was advancing and whether it had ended. Each guess had a bug on either side:

| Guess | Too eager | Too reluctant |
| --- | --- | --- |
| Bytes written to the socket are progress | | The kernel accepts 128 kB at once, so the last 30 s at 32 kbit/s were a stall |
| Received posts and every 16 KiB are progress | Live posts kept a stalled `sync` running for ever | |
| A LAN exchange has ended when traffic beyond 8 KiB a post pauses | `sync` exited 0 with 918 of 1,000 posts delivered | Large live posts made it fail after 60 s |

Four of these bugs were open, and the fixes of the earlier ones had added a netlink client and six thresholds.

## The design

[docs/specification/protocol.md](../docs/specification/protocol.md#progress) has the rule. The device counts rounds and steps, and `advance_wait` in the command line turns
samples of those into "complete" or "last progress at". Its property test models a log that may grow faster than the receiver takes it, and a receiver that
may stop. It checks that a wait completes only with everything from its start, stalls only without acknowledgements, and always ends.

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who acknowledges the bytes of a large frame | The transport, in a frame that earlier releases skip. It serves relays, shards, devices and browsers alike | A control message from the gateway: its node sees only whole frames, and its connections live on other threads. Smaller frames: parts are verified in whole slices |
| When | Once a second while reads end within frames. It needs no timer, and live posts cause none | Every 4 KiB: each of a relay's 10,000 devices would send more packets |
| The target of those bytes | 1.25 MiB after each step | The exact offset of the last awaited frame: the engine queues lazily, so that offset is not known when the wait starts |
| How a command gets its own target | It waits for the present round and the next | A target for each caller: the daemon would keep state for commands that may have died |
| When LAN rounds advance | When the status is read | At each flush: that visits every channel for each live post |
| How the accepting device learns of commits | The opener sends `Ack`s too, under a feature bit | A report that names the heads: there can be 2,000 |

## A wrong guess

The first version asked for `Synced` only in the middle of a stream. But each small batch of posts is a stream of its own, and 256 kB of those can wait in
the sender's buffers. On a saturated link, the receiver's `sync` then ended after its minimum of 3 s, whatever was still on its way.

## What it costs

- A live post to a channel's opener on a LAN causes one more `Ack`.
- Unrelated traffic that saturates a slow link delays the report of a stall by up to 1.25 MiB, which is 5.5 minutes at 32 kbit/s.
- The netlink code saw selective acknowledgements, and this does not. A loss that blocks the stream for 15 s is a stall.

## What an independent test changed

| Finding | Fix | Rejected |
| --- | --- | --- |
| `sync` waited for an empty outbox, so a post every 20 ms kept it running for ever | `upload_check.rs` counts rounds that are saved in full | The gateway's rounds: they leave out refused tangles, so their end would claim too much |
| Saved posts in one feed kept a `sync` running whose other feed was refused | Later rounds extend no wait while a tangle is refused | |
| A relay of 90e0eba8 acknowledges no bytes. At 48 kbit/s `post --wait` gave up, which that release's device did not | Until the first acknowledgement, the stall check bisects `TCP_NOTSENT_LOWAT` to find the socket's unsent bytes | The netlink client again. A smaller `TCP_NOTSENT_LOWAT`: the kernel checks it only for a new segment of up to 64 kB |
| `sync` exited 0 with 741 of 1,000 forwarded posts delivered, if a device of 90e0eba8 had opened the channel | An `Unsaved` report for the last sent entry, which that release answers after its commit | |

Uploads at 32 kbit/s with 5% and 10% loss, mixed IPv4 and IPv6 members, two hops and a file that `sync` serves needed no change.
