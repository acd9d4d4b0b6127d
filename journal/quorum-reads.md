# A second home for each read

## Problem

A home called a feed current by what it had learnt at the start of its epoch ([relay-currentness.md](relay-currentness.md)).
One that merely lagged, such as a process that ran for 50 ms in each 800, then answered without posts that the other two homes
had saved. No timeout fixes that, because a lag can always be shorter than the timeout. Only a second home's word from after
the read began does.

## Options

The figures are for a reconnect of 30 feeds among ten relays in virtual time, with 40 ms between all hosts
(`slow_relays` in the relay's tests).

| Option | p50 / p99 |
| --- | --- |
| The serving home asks the other two (60a2a15) | 203 / 208 ms |
| The gateway asks them while it forwards the `Open`, and they answer the serving home (b0cd0b2, kept) | 183 / 188 ms |
| The gateway compares the homes' digests itself | Not built. It saves another half round trip, but a busy feed nearly always has a post in flight, so the tail takes a fallback. |
| Leases: receipts wait for the third home until its lease ends | Not built. One slow home would then delay saving. |

The posts do not wait for the vote; only `Synced` does. Digests cannot compare two logs that have the same posts in another
order plus one in flight, and heads cannot for a feed with thousands of branches. So a vote also names the byte offset at which
the replica channel between the two had carried the voter's log.

The price is that a feed with two unreachable homes is never current. We considered trusting a refused connection as proof that
a home saves nothing, but two homes can be killed between signing their receipts and forwarding the post. By calculation, with
5% of the relays absent 0.7% of the feeds are affected, and a fifth of the devices have such a feed, until the operator removes
those relays.

## Completeness for each tangle

A disk became complete only once nearly all relays had answered, so two absent relays kept every replaced disk incomplete. A
mark for each tangle would take 70,000 values, and says nothing about the tangles that the relay has never stored. Two sets of
relays say the same: those not yet fetched, and those that have not vouched for them.

The simulator found these faults in the first versions:

- A claim was a snapshot at the end of an inventory. A relay that was still catching up vouched for nothing, for good. Claims
  that grow are now sent again, as soon as any relay is absent.
- After a one-way cut, the cut relay saw only closed connections, stayed current, and vouched for a wiped partner. A closed
  connection now counts as silence unless the next attempt is refused.
- A power loss during a commit made a disk incomplete, even for tangles whose third home had long been absent.
- A home that lagged, by a pending commit, a hung disk or a failed channel, vouched for a wiped partner when both other homes had
  stopped at once.
- A new home inherited currentness from a relay with an older roster, although two former homes were missing.

One case remains by necessity. If a disk is lost, its partner was away since the two last met, and the third home is absent,
then the first and the third may have saved a post. Those tangles wait for the third.

## A run on an empty mount point

C is down, A runs on an empty directory and saves a post with B, and then A's volume and C return without B. The volume and C are
exactly as they were before the post, so no protocol among them can tell. Waiting for the relay that stopped last would be sound,
but two of three relays could then never be current after a power cut. Instead, each start leaves an ID beside the configuration
file, which is on another volume.

## Two absent homes

With 5% of the relays absent, waiting for two homes keeps a fifth of the devices from ever being current. The third home lacks
only what the other two saved together, so it records when one of them has reported the other as absent. That leaves the two
running again behind a partition.

| Option | Outcome |
| --- | --- |
| A relay that has long lacked a majority signs no receipts | Not built. Two of four relays could then save nothing after a restart. |
| Treat a long absence like a removal | Not built. It gives up a post whose two holders vanished together. |
| A majority suspends the relay, which then counts as a substitute (kept) | What substitutes save behind a partition was never covered. |

A record can be outdated if its holder was down while the absent relay ran. The reports therefore carry that relay's last
progress, and a later one discards the record.

The simulator's workload had waited 10 s after each absence and each replacement, and kept its absent relays in one zone. Waiting
for the operator's status instead showed three faults that left a store incomplete for good: the status said complete before that
was durable, a torn commit forgot the earlier vouchers, and two relays that joined together could not vouch for each other.

Two wrong answers in 184,000 seeds had other causes. A read kept the readiness that the local copy had before a partition was
noticed. And a restarted relay took a peer for unreachable that only refused it until the old connection had timed out, so it
missed that peer's evidence of its rollback.
