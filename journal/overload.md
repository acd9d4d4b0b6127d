# Feedback loops under overload

## Problem

The first run of the whole city, with 200 relays, collapsed while its devices connected, and did not recover. On two relays whose counters were read:

- Within 5 s of the first connections, at about 100 sessions a second, both called themselves slow and shed their devices. The log of one names the network in most verdicts.
- They shed again and again, once from 1,597 connections to 43. A verdict lasted 3 s while over a third of the relays were slow, so that count
  kept crossing a third, and each time every relay that was still slow shed everything.
- Neither refused a session in the first minute.

A relay with a recent delay sets no standard for round trips. Under uneven load only the fastest relays then set one, and most others are late by it.

## Options for moving work

| Option | Verdict |
| --- | --- |
| Subtract both event loops' delays from a round trip | Not built. A node sees its loop's delay only four times a second, and the city's hosts also spent a quarter of their CPU time on forwarding packets, which no loop sees. |
| A longer detection time | Not built: one slow relay would keep its devices longer. |
| Let only the first few of the slow relays shed, by rank | Not built. Verdicts of the same second are unknown to each other, and the next few would follow for ever. |
| Relays say `Busy` in their probe answers, and nothing starts to move while over a third do, or for 10 s afterwards | Kept. A relay is busy from its first delay, 0.6 s before its verdict, so the first to decide already knows. One slow relay makes no other busy. |
| At most a tenth of a large fleet may be slow, instead of a third | Kept. The design load has 5% slow. |
| Shedding starts only under those conditions, also if the relay was avoided earlier | Kept. It ends the repeated resets. |

Late round trips beside a busy event loop count as a slow CPU, which asks the devices to leave but resets nothing. The price of the rule is that a slow relay
in a busy fleet keeps its work. Relays of 90e0eba8 never say `Busy`.

## Options for admission

| Option | Verdict |
| --- | --- |
| Refuse at once, with a retry delay | Not built. A device applies that delay to the one address, and dials the next of 200 at once, so each refusal causes a handshake. |
| A fixed number of setups | Not built. 270 are 2.7 s of queue at 100 sessions a second, and too few for 4,000 a second at 80 ms. |
| Count unanswered channels | Not built. A home sends nothing for up to 2 s on a channel that lacks votes, so a partition would look like load. |
| Queue sessions before their authentication, with a limit of half a second's throughput | Kept. A device without a `Welcome` tries another relay after about 0.75 s, and doubles that up to 6 s. Released devices have no other backoff across relays. |

The newest session starts first, since the device of the oldest is about to leave.

## Evidence

`crates/tangle-relay/tests/fleet/overload.rs` runs in virtual time, where duty cycles stand for busy event loops and work costs no CPU time.
So those tests show the rules, not their effect on goodput.

| Scenario | Before | After |
| --- | --- | --- |
| 6 of 13 relays get 100 ms of delay at once, with 41 devices | 53 sessions shed | None |
| One of ten event loops runs every 191 ms | Sheds for a slow network | Sheds for a slow CPU |
| Commits of 1.8 s, and an event loop that runs every 1.7 s | Unavailable | Available |
| 160 devices reconnect at once, and the homes take 300 ms | 1,120 channels opened at once | 448, and no refusal |

Duty cycles on eight of ten relays did not reproduce the shedding with the old rule, in three choices of periods. That test only guards against a regression.

Only reasoned, not measured: the thresholds, the 90% of goodput at three times the capacity, the recovery within 5 s, and the carrier's return. That needs 300 setups
a second, which the least limit allows up to 210 ms a setup, and a grown one up to 500 ms. Handshakes and the channels that are reopened after a `Resync` were not limited yet. [reconnect-cost.md](reconnect-cost.md) has those limits, the measurements, and why the queue is now served in order.
