# Telling a waiting device to stay

## The problem

A device cannot tell a gateway that is cut off from a fleet that is busy, so it left after each timeout. Leaving is the most expensive thing that it can do:
the next relay spends a handshake, an authentication and about 30 `Open`s with their votes. Two runs of [the city](city-time.md) collapsed that way.

| Run | What the devices did |
| --- | --- |
| The first connections | Without a `Welcome` a device left after 0.75 s. Each further relay spent a handshake on it, and then queued it too. The generator had to pace itself to 50 sessions a second for each relay |
| Four of 40 relays killed at once | Two homes that fail together block 3% to 5% of the feeds, and so one feed of most devices. All of those changed their gateway within 6 s, and again at each timeout: 650 sessions a second for each relay |

## Options

The first two rows are earlier decisions of [overload.md](overload.md), and the last is reasoned only.

| Option | Verdict |
| --- | --- |
| Refuse with a retry delay | Not built. The delay applies to one address, and the device dials the next of 200 |
| Serve the newest session first, since the oldest is about to leave | Built first, and [replaced](reconnect-cost.md). It wastes the handshakes of all others |
| The gateway says `Queued` (control message 26) while its setups finish | Kept. The device then waits for its longest timeout, for up to 10 s after its `Hello`. A gateway whose setups do not finish says nothing, since it may be cut off |
| A stalled device sends `Stalled` (27), and its gateway answers `ShouldStay` (28) | Kept. The gateway knows whether another would do better: it has the fleet log's view, and its own connections |
| Longer timeouts at the device | Not built. They would delay every real failover |

A gateway says "stay" if it reaches the log's leader and every relay that the log goes on including. Without a leader, one that reaches eight relays says so too, and has the device
try three relays that it does not reach itself. Each "stay" doubles the device's timeout, up to 32 s. After eight, which take about four minutes, the device moves anyway, so a wrong or
dishonest gateway cannot keep it. So does a device whose question has no answer by its next timeout.

In a congested fleet the exclusion of a lost relay can take longer than the 4 s that a gateway expects. Every gateway then lacked a connection to an included relay, and advised all of its
stalled devices to leave. It now says "stay" in that case. That follows from the code, and no run has shown it.

## Evidence

Each figure is from one run on VMs, of builds that also differ in other ways.

| | Before | After |
| --- | --- | --- |
| Connecting 10,000 devices to each of 40 relays | Paced to 50 a second | Unpaced, in 36 s |
| Sessions a second for each relay, with a tenth of the relays down | 650 | At most 35, but these relays failed in turn |

`crates/tangle-relay/tests/fleet/overload.rs` has both rules in virtual time. Devices of 90e0eba8 know neither message, and still leave.
